package store

import "testing"

func TestAnEndpointWithAPartThatWouldBeDroppedIsRefused(t *testing.T) {
	for endpoint, usable := range map[string]bool{
		"http://127.0.0.1:1": true, "http://127.0.0.1:1/": true,
		"http://127.0.0.1:1/storage/v1/s3": false, "http://127.0.0.1:1?region=a": false, "http://key:secret@127.0.0.1:1": false,
	} {
		t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
		if _, err := openBucket("s3://traffic/gridline"); (err == nil) != usable {
			t.Errorf("%s: %v", endpoint, err)
		}
	}
}
