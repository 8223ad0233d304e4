/*
 * One outage, chosen by EVENT, followed by the steps that a cluster would take by itself. It
 * asserts that a new command is then answered. Spin tries every leader, every choice of voters
 * that fits the event, and every set of voters that an entry in flight has reached.
 *
 * Sites A, B and C have three, two and two voters. README.md lists events 1 to 8. Event 8 needs -DN=3.
 *    9: a voter is wrongly taken for ended, and excused, then site A is lost, and the voter returns.
 *   10: a voter is lost at the very moment that site A loses power.
 *   11: a voter is cut off, excused, back and readmitted, and then site A is lost.
 *   12: site A is silent for long enough to be excused, and then another machine reboots.
 *   13: the same, and then the other sites lose power.
 *   14: the same, and then another voter is lost, and site A returns without a reboot.
 *
 * NO_WITNESS leaves out rules 10 and 11, and NO_EXCUSAL rules 12 and 13. Defining both leaves rules 1 to 9.
 */

#ifndef N
#define N 7
#endif
#define ENTRIES   9
#define CAMPAIGNS 4
#include "rules.pml"

#define A   7
#define B   24
#define C   96

byte up = ALL, leader, one, two, reached;
bit served;
hidden byte each, best, attesters;

#define Up(who) (up & Bit(who))
#define Led     (Up(leader) && v[leader].leads)

inline choose(who, among) {
	who = 0;
	do
	:: (among) >> who > 1 -> who++
	:: (among) & Bit(who) -> break
	od;
	skip
}

inline spread(among) {
	best = Tip(leader);
	for (each : 0 .. N - 1) {
		if
		:: (among) & up & Bit(each) && MayHear(each, termOf[best]) -> replicate(each, termOf[best], best)
		:: else
		fi
	}
	count()
}

inline elect(candidate) {
	best = 0;
	for (each : 0 .. N - 1) { best = (Up(each) && v[each].disk.term > best -> v[each].disk.term : best) }
	leader = candidate;
	stand(leader, best + 1);
	for (each : 0 .. N - 1) {
		if
		:: Up(each) && MayVote(each, items) -> vote(each, items)
		:: else
		fi
	}
	count()
}

/* Without a leader, the voter with the most up-to-date log stands. A leader calls a roll. */
inline recover() {
	d_step {
		if
		:: !Led ->
			for (each : 0 .. N - 1) {
				leader = (Up(each) && (!Up(leader) || !UpToDate(v[leader].disk.log, v[each].disk.log)) -> each : leader)
			}
			elect(leader)
		:: else
		fi;
		skip
	}
	propose(0)
}

inline propose(subjects) {
	d_step {
		if
		:: Led -> append(leader, up, subjects, NOBODY); spread(ALL)
		:: else
		fi;
		skip
	}
}

/* Some voters go, and the leader has the time to excuse some of them. */
inline lose(voters, excused) {
	up = up & ~(voters);
	recover();
#ifndef NO_EXCUSAL
	if
	:: excused -> propose(excused)
	:: else
	fi
#endif
}

inline inFlight() {
	pick(reached, ALL);
	d_step { append(leader, 0, 0, NOBODY); spread(reached); reached = 0 }
}

inline reboot(voters, powerCut) {
	d_step {
		up = up | (voters);
		for (each : 0 .. N - 1) {
			if
			:: (voters) & Bit(each) ->
				witness(each, found);
#ifndef NO_WITNESS
				found.commit = found.commit * !powerCut;
#else
				found.commit = 0;
#endif
				boot(each)
			:: else
			fi
		}
		skip
	}
}

active proctype cluster() {
	choose(one, ALL);
	d_step { start(); elect(one); skip }
#if EVENT == 1
	choose(one, ALL); lose(Bit(one), Bit(one)); inFlight(); reboot(A & ~Bit(one), true);
#elif EVENT == 2
	choose(one, ALL); lose(Bit(one), Bit(one)); inFlight(); reboot((B | C) & ~Bit(one), true);
#elif EVENT == 3
	choose(one, ALL); lose(Bit(one), Bit(one)); inFlight(); reboot(ALL & ~Bit(one), false);
#elif EVENT == 4
	lose(A, 0); inFlight(); choose(one, B | C); reboot(Bit(one), false);
#elif EVENT == 5
	lose(A, 0); inFlight(); choose(one, B | C); reboot(Bit(one), false); choose(two, A); reboot(A & ~Bit(two), true);
#elif EVENT == 6
	inFlight(); up = B | C; choose(one, B | C); reboot(Bit(one), false);
#elif EVENT == 7
	lose(C, 0); inFlight(); choose(one, A | B); choose(two, (A | B) & ~Bit(one)); reboot(Bit(one) | Bit(two), false);
#elif EVENT == 8
	choose(one, ALL); lose(Bit(one), Bit(one)); inFlight(); choose(two, ALL & ~Bit(one)); reboot(Bit(two), false);
#elif EVENT == 9
	choose(one, B | C); lose(Bit(one), Bit(one)); inFlight(); up = B | C;
#elif EVENT == 10
	inFlight(); choose(one, B | C); up = ALL & ~Bit(one); reboot(A, true);
#elif EVENT == 11
	choose(one, B | C); lose(Bit(one), Bit(one)); up = ALL;
#ifndef NO_EXCUSAL
	propose(Bit(one));
#endif
	inFlight(); up = B | C;
#elif EVENT == 12
	lose(A, A); inFlight(); choose(one, B | C); reboot(Bit(one), true);
#elif EVENT == 13
	lose(A, A); inFlight(); reboot(B | C, true);
#elif EVENT == 14
	lose(A, A); inFlight(); choose(one, B | C); up = ALL & ~Bit(one);
#endif
	recover();
	propose(0);
	d_step { /* an answer needs the attestations of a majority that are proven and not barred */
		item = items; attesters = 0;
		for (each : 0 .. N - 1) {
			seat(each);
			attesters = attesters + (Up(each) && v[each].disk.log == item && !v[each].unproven && !barred)
		}
		served = Led && attesters > N / 2
	}
	assert(served)
}
