package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
)

// The shipper decides here whether a new archive may begin.

// open begins an archive only in a place where neither the state nor a replica has one, since a folder that is not mounted looks empty too.
func (s *shipper) open(ctx context.Context) (*Archive, error) {
	best, all, err := s.sources.serving()
	if err != nil {
		return nil, err
	}
	heardEnough := all || s.hasWaitedEnough()
	remembered := s.sources.remembered() // before the store is asked, since another archiver may be beginning it
	there, err := s.Store.Has(ctx, manifestName)
	if err == nil && !there && !remembered && heardEnough {
		if remembered, err = s.isNoted(ctx, best[0]); remembered {
			there, err = s.Store.Has(ctx, manifestName)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case !there && remembered:
		return nil, fmt.Errorf("%s holds no archive, although the cluster has one there. Mount it, or put it back. "+
			"If it is gone for good, an operator must run `rulebook archive --retire --to %[1]s`, and a new one then begins", s.Store)
	case !there && !heardEnough:
		return nil, errUnheard
	case !there:
		if err := checkRoom(best); err != nil {
			return nil, err
		}
	case !remembered && !slices.ContainsFunc(best, takesReports):
		return nil, refusal{fmt.Errorf("no replica would keep the log for %s, or raise an alarm for it: %s", s.Store, best[0].NoRoom)}
	}
	archive, err := claim(ctx, s.Store, best[0].Cluster)
	if err == nil && s.Cluster.Credentials != nil {
		archive.CheckSignatures(s.Cluster.Credentials, s.askSignedFrom)
	}
	return archive, err
}

func takesReports(r source) bool { return !strings.HasSuffix(r.NoRoom, protocol.TooManyArchives) }

// checkRoom refuses to begin an archive whose archiver could not be away without a gap, or a stop.
func checkRoom(serving []source) error {
	for _, r := range serving {
		if r.NoRoom != "" {
			return refusal{fmt.Errorf("voter %s has no room for an archive: %s. None was begun. If its disk is short, enlarge that, or remove other files from it", r.Name, r.NoRoom)}
		}
	}
	return nil
}

// hasWaitedEnough reports whether a new archive may begin without the replicas that are unheard.
// An archiver reports to every voter, and they tell each other, so a majority that serves knows of any archive that has run for a moment.
func (s *shipper) hasWaitedEnough() bool {
	grace, majority := s.sources.grace()
	if majority && s.quorate.IsZero() {
		s.quorate = time.Now()
	}
	return majority && time.Since(s.quorate) >= grace
}
