package server

import (
	"strconv"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

func TestManyJobsComeInPages(t *testing.T) {
	const jobs = 5000
	rules := new(schema.Description)
	rules.Jobs = []schema.Job{{Name: "gift", Args: &schema.Type{Kind: schema.Struct}}}
	catalog := &lifecycle.Catalog{Registry: new(lifecycle.Registry), Versions: []lifecycle.Version{{Description: rules}}}
	for i := range jobs {
		catalog.Jobs = append(catalog.Jobs, lifecycle.JobRun{ID: strconv.Itoa(i), Name: "gift", Version: 1, EndedAt: 1})
	}
	seen, pages := 0, 0
	for from := uint32(0); pages == 0 || from != 0; pages++ {
		page := listJobs(catalog, &api.ListRequest{From: &from})
		for _, job := range page.Jobs {
			if job.ID != strconv.Itoa(seen) {
				t.Fatalf("job %s came in place of %d", job.ID, seen)
			}
			seen++
		}
		from = page.Next
	}
	if seen != jobs || pages < 2 {
		t.Errorf("%d jobs came in %d pages", seen, pages)
	}
}
