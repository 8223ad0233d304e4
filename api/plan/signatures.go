package plan

import (
	"slices"
	"strings"
)

// Signature is a change to a method that its callers may trip over, whatever the replay found.
type Signature struct {
	Method   string `json:"method"`
	Gone     bool   `json:"gone,omitempty"`
	Argument string `json:"argument,omitempty"` // the first that is gone
	Required string `json:"required,omitempty"` // the arguments that JSON could leave out, and now must give
	Reply    string `json:"reply,omitempty"`    // the first field that a caller could no longer read
}

func (p *Plan) judgeSignatures() {
	var gone []string
	for _, s := range p.Signatures {
		if s.Gone && !slices.ContainsFunc(p.Commands.Methods, func(m Method) bool { return m.Name == s.Method }) { // or the replay has spoken
			gone = append(gone, s.Method)
		}
		if s.Argument != "" {
			p.warn("in the arguments of %s, %s. A caller that still sends it may be refused", s.Method, s.Argument)
		}
		if s.Required != "" {
			p.warn("%s now requires %s. A caller whose JSON leaves out a zero will be refused, which no probation counts", s.Method, s.Required)
		}
		if s.Reply != "" {
			p.warn("in the reply of %s, %s. A caller may fail to read it, after its call has run", s.Method, s.Reply)
		}
	}
	if len(gone) > 0 {
		p.warn("the next rules would refuse any call of %s", strings.Join(gone, ", "))
	}
}
