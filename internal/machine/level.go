package machine

import (
	"bufio"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// The format level is part of the state. So a log replays under the level of each index, as it does under its rules.

// raiseLevel takes effect from the next index on. Whether the level exists is not for this binary to
// say, since a newer one may know it. So one that it does not support is an error, which halts it.
func (m *Machine) raiseLevel(level int) error {
	u := *m.upgrades
	switch {
	case level < u.level:
		m.refuse(protocol.WrongLevel, "the cluster is at format level %d, and a level is never lowered", u.level)
	case level > u.level:
		if err := release.Check(level); err != nil {
			return fmt.Errorf("it raises the cluster to %w", err)
		}
		if u.level = level; release.RaiseForgetsRefusals.At(level) {
			u.staged = slices.DeleteFunc(slices.Clone(u.staged), u.onlyRefused)
		}
		if len(u.relays.list) == 0 && release.RaiseClosesRelays.At(level) {
			u.relays = relays{list: []string{protocol.NoRelays}}
		}
		if release.Outlets.At(level) && !release.Outlets.At(m.upgrades.level) {
			u.outlets = firstOutlets(m.time)
		}
		if release.SignedArchives.At(level) && !release.SignedArchives.At(m.upgrades.level) {
			u.outlets = u.outlets.withSignedFrom(protocol.Moment{Index: m.index + 1, Time: m.time, Version: u.active().Number})
		}
		u.setVersions(u.versions, u.modules) // whose encoding depends on the level, as the registry's does
		r := *u.registry
		if !release.StepsKeepTheirPlaces.At(m.upgrades.level) {
			r.movedTo = r.repair
		}
		u.setRegistry(r)
		if !release.RepairsSpareLaterPasses.At(m.upgrades.level) {
			u.namePassInSchedule()
		}
		if release.ProbationJudgesCallers.At(level) && !release.ProbationJudgesCallers.At(m.upgrades.level) {
			m.leaveLevel5()
		}
		m.publish(u)
		if m.tally.Calls == 0 { // Otherwise any row may be spoilt, so the probation keeps the terms under which it began.
			m.castShadow()
		}
	}
	return nil
}

// onlyRefused reports whether some voter has found fault with a staged module, and none is ready for it. The old level may
// be why, so it had better be uploaded and judged afresh. One that is still being compiled belongs to an upgrade under way.
func (u *upgrades) onlyRefused(s staged) bool {
	scheduled := u.schedule.Pending() && u.schedule.Module == s.Module
	refused := slices.ContainsFunc(s.Votes, func(v Vote) bool { return v.Refusal != "" && !v.Incapable })
	return refused && !scheduled && !slices.ContainsFunc(s.Votes, func(v Vote) bool { return v.Ready })
}

// A snapshot's first line names its level, so that any binary can tell whether it may read on.
const levelLine = "rulebook level "

func appendLevel(dst []byte, level int) []byte { return fmt.Appendf(dst, "%s%d\n", levelLine, level) }

func readLevel(r *bufio.Reader) (int, error) {
	line, err := r.ReadSlice('\n')
	if err != nil && err != bufio.ErrBufferFull {
		return 0, err
	}
	number, found := strings.CutPrefix(strings.TrimSuffix(string(line), "\n"), levelLine)
	level, err := strconv.Atoi(number)
	if !found || err != nil {
		return 0, fmt.Errorf("it begins with %.20q, and this binary reads only format %v", line, release.Levels())
	}
	if err := release.Check(level); err != nil {
		return 0, fmt.Errorf("it is at %w", err)
	}
	return level, nil
}
