package store

import "net/http"

// askingTwice repeats a request for the bucket's region that got no answer, since another of the server's addresses may give one.
// The library repeats every request but that, which comes first.
type askingTwice struct{ http.RoundTripper }

func (t askingTwice) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(r)
	if err != nil && r.Context().Err() == nil && r.Method == http.MethodGet && r.URL.Query().Has("location") {
		return t.RoundTripper.RoundTrip(r)
	}
	return answer, err
}
