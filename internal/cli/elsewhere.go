package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/replica/consensus"
)

// adviseAfter puts the places that may hold more before advice that would drop what they hold.
func adviseAfter(elsewhere []string, advice string) string {
	if len(elsewhere) == 0 {
		return advice
	}
	return fmt.Sprintf("First try the other places that may hold answered commands:\n  %s\nOnly if none of them holds more:\n  %s", strings.Join(elsewhere, "\n  "), advice)
}

// otherSurvivors names those that may hold answered commands beyond what is taken, from the source or from an archive.
// That ends with the given batch, and with the given index if a file was written.
func otherSurvivors(ctx context.Context, cluster *client.Client, members roster, failed map[string]error, source member, taken consensus.Position, index uint64) (places []string) {
	var ahead roster
	ends := map[string]consensus.Position{}
	for _, m := range members.where(func(m member) bool { return m.Status != nil && m.Name != source.Name }) {
		if m.Status.Parted {
			places = append(places, fmt.Sprintf("Replica %s has halted with another history, and may hold commands that an override lost: salvage it too, with --from.", m.Name))
			continue
		}
		if err := failed[m.Name]; err != nil {
			places = append(places, fmt.Sprintf("The data of replica %s, which may be newer, could not be used: %v.", m.Name, err))
			continue
		}
		end, unread := diskEnd(ctx, cluster, m)
		rival, uncompared := lacksRivalEnd(ctx, cluster, source, m)
		switch {
		case rival && consensus.EraOf(end.Term) != consensus.EraOf(taken.Term): // The source may have lost its log.
			places = append(places, fmt.Sprintf("The log of replica %s ends in another history, and may hold commands that this one lacks: salvage it too, with --from.", m.Name))
		case compareEnds(end, taken) > 0 || index > 0 && m.Status.Snapshot != nil && m.Status.Snapshot.Index > index:
			ahead, ends[m.Name] = append(ahead, m), end
		case uncompared != nil:
			places = append(places, fmt.Sprintf("The log of replica %s could not be compared, and may hold commands that an override lost: salvage it too, with --from.", m.Name))
		case unread != nil:
			places = append(places, fmt.Sprintf("The data of replica %s, which may be newer, could not be read: %v.", m.Name, unread))
		}
	}
	if len(ahead) > 0 {
		slices.SortStableFunc(ahead, func(a, b member) int { return compareEnds(ends[b.Name], ends[a.Name]) })
		places = append(places, fmt.Sprintf("The logs or snapshots of %v reach further: salvage the newest, with --from %s.", ahead, ahead[0].Name))
	}
	return places
}

// otherArchives names all that any survivor knows of, but the one that was given. What a survivor last heard of one is no limit on what it holds.
func (c *salvageCommand) otherArchives(members roster) (places []string) {
	var given, unless string
	if c.Archive != "" {
		unless = " (unless it is the one that you gave, by another name)"
		if s, err := store.Open(c.Archive); err == nil {
			given = s.String()
		}
	}
	for _, m := range members.where(func(m member) bool { return m.Status != nil }) {
		for _, a := range slices.Concat(m.Status.Archives, m.Status.HeardArchives) {
			unread := fmt.Sprintf("The archive %s was not read, and may hold answered commands that are missing here%s. "+
				"Salvage once with each archive as --archive, and restore the file or archive that reaches furthest.", a.Name, unless)
			if a.Name != given && !slices.Contains(places, unread) {
				places = append(places, unread)
			}
		}
	}
	return places
}

// checkHistories fails if the source lacks the end of another survivor's log of another history. Where it cannot tell, otherSurvivors warns.
// Raft's order ranks logs only within one history: an override may have been mistaken, or abandoned while the others went on answering.
func checkHistories(ctx context.Context, cluster *client.Client, source member, others roster) error {
	for _, m := range others {
		if lacks, _ := lacksRivalEnd(ctx, cluster, source, m); lacks {
			return fmt.Errorf("nothing was salvaged, since replica %s holds history %s, which lacks the end of the log that replica %s holds of history %s. "+
				"Either may have answered commands that the other lacks. Salvage each with --from, and compare them", source.Name, source.Status.History, m.Name, m.Status.History)
		}
	}
	return nil
}

var errFarBehind = errors.New("one log ends before the other begins")

// lacksRivalEnd reports whether another replica's log ends in another history than the source's, with a batch that the source lacks.
func lacksRivalEnd(ctx context.Context, cluster *client.Client, source, other member) (bool, error) {
	own, unread := cluster.ReadLog(ctx, source.Name, 0, client.LogPosition{})
	theirs, err := cluster.ReadLog(ctx, other.Name, 0, client.LogPosition{})
	switch end := theirs.Last; {
	case unread != nil || err != nil:
		return false, cmp.Or(unread, err)
	case end.Index == 0 || consensus.EraOf(end.Term) == consensus.EraOf(own.Last.Term):
		return false, nil
	case end.Index > own.Last.Index:
		return true, nil
	case end.Index <= own.Base:
		return false, errFarBehind
	default:
		part, err := cluster.ReadLog(ctx, source.Name, end.Index, own.Last)
		return err == nil && part.Batches[0].LogPosition != end, err
	}
}
