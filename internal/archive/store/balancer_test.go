package store

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
)

// An archiver that takes a segment for lost goes on without it.
func TestOnlyTheServerItselfCanSayThatAnObjectIsMissing(t *testing.T) {
	for body, missing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true,
		"404 page not found":                    false,
		"<html><body>Not Found</body></html>":   false,
		"":                                      false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNotFound)
			io.WriteString(w, body)
		}))
		defer server.Close()
		for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"} {
			t.Setenv(name, value)
		}
		s, err := Open("s3://vault")
		must(t, err)
		_, opening := s.Open(t.Context(), "log/1")
		_, dating := s.Written(t.Context(), "log/1")
		for i, err := range []error{opening, dating, s.Move(t.Context(), "log/1", "log/2")} {
			if err == nil || errors.Is(err, fs.ErrNotExist) != missing {
				t.Errorf("after %q, request %d gave %v", body, i, err)
			}
		}
		if has, err := s.Has(t.Context(), "log/1"); has || (err == nil) != missing {
			t.Errorf("after %q, Has gave %v, %v", body, has, err)
		}
	}
}
