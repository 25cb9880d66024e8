package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

// serveBucket serves s3://traffic. It gives each request to change first.
func serveBucket(t *testing.T, change func(*http.Request)) {
	buckets := s3mem.New()
	check(t, buckets.CreateBucket("traffic"))
	s3 := gofakes3.New(buckets).Server()
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { change(r); s3.ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}

func TestTheFirstFolderIsListedByAServerThatSkipsAFolderWhichItIsToStartAfter(t *testing.T) {
	serveBucket(t, func(r *http.Request) {
		if q := r.URL.Query(); strings.HasSuffix(q.Get("start-after"), "/day=12") {
			q.Set("start-after", q.Get("start-after")+"/~")
			r.URL.RawQuery = q.Encode()
		}
	})
	s, err := Open("s3://traffic")
	check(t, err)
	check(t, errors.Join(s.Write(t.Context(), "c/day=11/a", []byte("a")), s.Write(t.Context(), "c/day=12/a", []byte("a"))))
	if days, err := ListFolders(t.Context(), s, "c", "day=12", "day=13"); err != nil || len(days) != 1 || len(days["day=12"]) != 1 {
		t.Errorf("it has %v, %v", days, err)
	}
}

func TestAFileIsAbsentOnlyIfItsMountIsThere(t *testing.T) {
	point := filepath.Join(t.TempDir(), "mount")
	m := Mounted(Folder(point), point+".note")
	check(t, m.Write(t.Context(), "c/a", []byte("a")))
	if entries, err := m.List(t.Context(), "c/a"); err != nil || len(entries) > 0 {
		t.Errorf("a file holds %v, %v", entries, err)
	}
	if err := m.ReadAt(t.Context(), "c/b", make([]byte, 1), 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent file gives %v", err)
	}
	check(t, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
	if err := m.ReadAt(t.Context(), "c/a", make([]byte, 1), 0); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent mount gives %v", err)
	}
}

func TestAReadThatHangsEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe") // Opening it waits for a writer.
	check(t, syscall.Mkfifo(pipe, 0o600))
	release := func() {
		if writer, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
			writer.Close()
		}
	}
	defer release()
	defer time.AfterFunc(30*time.Second, release).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := Mounted(Folder(dir), "").ReadAt(ctx, "pipe", make([]byte, 1), 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it gives %v", err)
	}
}

func TestCallsThatHangAreLeftBehindUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c calls
		var begun atomic.Int32
		back := make(chan struct{})
		hang := func(name string) {
			if err := c.do(t.Context(), name, func() error { begun.Add(1); <-back; return nil }); err != errNoAnswer {
				t.Fatalf("a call that hangs gives %v", err)
			}
		}
		for range 2 * mostAbandoned {
			hang("one")
		}
		check(t, c.do(t.Context(), "another", func() error { return nil }))
		for i := range 2 * mostAbandoned {
			hang(fmt.Sprint(i))
		}
		if begun.Load() != mostAbandoned {
			t.Errorf("%d calls hang", begun.Load())
		}
		close(back)
		check(t, c.do(t.Context(), "one", func() error { return nil }))
	})
}
