package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A bucket is a Store under a prefix of an S3-compatible bucket.
type bucket struct {
	client       minio.Core
	name, prefix string
	marks        bucketMarks
	gate
}

// openBucket takes the server, the region and the credentials from where Amazon's own tools look for them.
func openBucket(location string) (Store, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", location)
	}
	endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	server, err := url.Parse(endpoint)
	if err != nil || server.Scheme != "http" && server.Scheme != "https" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %q is not a URL, such as https://storage.example.org", endpoint)
	}
	if strings.Trim(server.Path, "/") != "" || server.RawQuery != "" || server.Fragment != "" || server.User != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: only a scheme, a host and a port can be used, and %q has more", server.Redacted())
	}
	transport, err := minio.DefaultTransport(server.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 128 // as many as questions to the archive may use at once
	client, err := minio.New(server.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: server.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: 3, Transport: transport,
	})
	return &bucket{client: minio.Core{Client: client}, name: u.Host, prefix: strings.Trim(u.Path, "/")}, err
}

func (b *bucket) List(ctx context.Context, folder string) ([]Entry, error) {
	if err := b.verify(ctx); err != nil {
		return nil, err
	}
	return b.list(ctx, folder)
}

func (b *bucket) list(ctx context.Context, folder string) (entries []Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(b.prefix, folder)+"/", "/")}) {
		if minio.ToErrorResponse(object.Err).Code == minio.AccessDenied {
			return nil, fmt.Errorf("%w: %w", fs.ErrPermission, object.Err)
		} else if object.Err != nil {
			return nil, object.Err
		}
		entries = append(entries, Entry{Name: path.Base(object.Key), Size: object.Size, Modified: object.LastModified})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, ctx.Err()
}

func (b *bucket) ListFolders(ctx context.Context, parent, first, last string) (map[string][]Entry, error) {
	if err := b.verify(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(callTimeout, cancel) // it may take many requests
	defer stalled.Stop()
	found, prefix := map[string][]Entry{}, path.Join(b.prefix, parent)+"/"
	before := first[:max(0, len(first)-1)] // A server with real folders takes a folder's own name to mean after all that it holds.
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, StartAfter: prefix + before, Recursive: true}) {
		stalled.Reset(callTimeout)
		if object.Err != nil {
			return nil, object.Err
		}
		folder, name, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
		if folder > last {
			break
		} else if folder >= first && name != "" && !strings.Contains(name, "/") {
			found[folder] = append(found[folder], Entry{Name: name, Size: object.Size, Modified: object.LastModified})
		}
	}
	return found, ctx.Err()
}

func (b *bucket) copy(ctx context.Context, from, to string) error {
	if err := b.verify(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := b.client.Client.CopyObject(ctx,
		minio.CopyDestOptions{Bucket: b.name, Object: path.Join(b.prefix, to)}, minio.CopySrcOptions{Bucket: b.name, Object: path.Join(b.prefix, from)})
	return err
}

func (b *bucket) ReadAt(ctx context.Context, name string, into []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(into))-1); err != nil {
		return err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, into)
	return err
}

func (b *bucket) Write(ctx context.Context, name string, data []byte) error {
	if err := b.verify(ctx); err != nil {
		return err
	}
	return b.put(ctx, name, data)
}

func (b *bucket) put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	if err := b.verify(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
