package server

import (
	"fmt"
	"net/http"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/sheet"
)

// sheetHandler answers with CSV. It writes within its turn, since a file may take tens of megabytes.
func (s *Server) sheetHandler() http.HandlerFunc {
	turns := newTurns()
	return func(w http.ResponseWriter, r *http.Request) {
		_, refusal := turns.take(func(r *http.Request) (any, *api.Refusal) { return nil, s.writeSheet(w, r) })(r)
		if refusal != nil {
			endpoint(func(*http.Request) (any, *api.Refusal) { return nil, refusal }).ServeHTTP(w, r)
		}
	}
}

func (s *Server) writeSheet(w http.ResponseWriter, r *http.Request) *api.Refusal {
	which, refusal := whichVersion(r.URL)
	if refusal != nil {
		return refusal
	}
	v, refusal := s.versionNamed(r.Context(), which)
	if refusal != nil {
		return refusal
	}
	name := r.PathValue("name")
	set, err := sheet.In(s.backend.Catalog().Module(v.Number), v.Description)
	if err != nil {
		return &api.Refusal{Code: api.CodeHalted, Message: "this replica's copy of the module is damaged: ask another", Retryable: true}
	}
	if set[name] == nil {
		return refuse(api.CodeNotFound, "the rules of version %d %v", v.Number, set.Lacks(name))
	}
	file := set[name].CSV()
	if refusal := s.mayHaveRecords(connOfRequest(r)); refusal != nil {
		return refusal
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.csv"`, name))
	w.Header().Set("Content-Length", fmt.Sprint(len(file)))
	w.Header().Set("Rulebook-Version", fmt.Sprint(v.Number))
	w.Write(file) // It fails only if the client has gone.
	return nil
}
