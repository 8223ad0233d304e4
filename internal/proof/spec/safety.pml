/*
 * Any step of rules.pml, by any replica, at any time. A leader may name any boots, and may excuse,
 * readmit, add or remove any voter, itself included. So no timer and no policy for doing those
 * things can be unsafe. Any replicas may lose their disks, together or in turn, within rule 16.
 *
 * A lost disk is empty, or is the one that a witness on another machine describes. With ANY_DISK it
 * may have any term, either vote, and any log that has existed, on any branch.
 * With TOGETHER one entry may excuse and readmit any number of voters, and add or remove one besides.
 * With NOTES the voters keep the notes of rule 19, and may lose them. Rule 16 then spares any past membership in which one has a later note.
 * SNAPSHOTS lets a replica install a snapshot. VOUCH lets one candidate begin a new era: the
 * operator's word is true unless MISTAKEN is defined, and with PARDON it also ends every excusal.
 */

#include "rules.pml"

#ifndef BOOTS
#define BOOTS 1    /* in all */
#endif
#ifndef EXCUSALS
#define EXCUSALS 0 /* how many of the entries may excuse or readmit a voter */
#endif
#ifndef CHANGES
#define CHANGES 0  /* how many may add or remove one */
#endif
#ifndef MACHINES
#define MACHINES 1 /* that keep a witness, for each voter. With 0 there is none, and with 2 it can move back and forth */
#endif

/* How a boot follows the one before. */
#define POWER_CUT 0
#define RESTART   1
#define MOVE      2

byte boots;
byte doubtful;                       /* the voters that are not proven */
byte me, other, which, term, choice; /* zero between steps */
bit tolerated = true;                /* the run has kept within rule 16 */
hidden byte total, voters, next, fits, warned;

/* Puts in found the witness that the next boot will see. */
inline shutDown(who, how) {
	boots++;
	if
	:: how == POWER_CUT -> found.commit = 0; found.saved.term = 0; found.saved.voted = false; found.saved.log = 0
	:: how == RESTART -> witness(who, found)
	:: how == MOVE ->
		copyDisk(found.saved, v[who].elsewhere.saved); found.commit = v[who].elsewhere.commit;
		witness(who, v[who].elsewhere);
#if defined(VOUCH) || defined(OVERRIDDEN)
		v[who].moved = !v[who].moved
#endif
	fi
}

/* Rule 16: sets fits if the old disks, with some more, are few enough. With MINORITY, half is too many. */
#ifdef MINORITY
#define Few(m) (2 * Votes(voters & (m)) < Votes(m))
#else
#define Few(m) (2 * Votes(voters & (m)) <= Votes(m))
#endif
#define Safe(m) (Few(m) || warned & (m))
inline checkOld(more) {
	voters = more;
	for (j : 0 .. N - 1) { voters = voters | v[j].old << j }
	lastOf(known[TERMS]);
	fits = Few(members[last]);
#ifndef NO_16_PAST
	for (j : 0 .. N - 1) {
		warned = 0;
#ifdef NOTES
		for (k : 0 .. N - 1) { warned = warned | Supersedes(k, v[j].disk.log) << k }
#endif
		lastOf(changes & path[v[j].disk.log]);
		fits = fits && Safe(members[last]) && (last == 0 || known[v[j].disk.term] & Bit(last) || Safe(former[last]))
	}
#endif
	skip
}

/* Sets total to 1 if losing this disk counts toward rule 16. */
inline countsAsOld(who) {
#ifdef NO_16_REMOVED
	lastOf(known[TERMS]); total = members[last] >> who & 1
#else
	total = 1
#endif
}

/* Rules 13 and 15: sets fits if a leader may append such an entry. */
#define FewExcused(m) (2 * Votes(voters & (m)) < Votes(m))
inline checkEntry(leader, subjects, changed) {
	voters = 0; /* excused afterwards */
	for (j : 0 .. N - 1) {
		lastOf(About(j, Tip(leader), v[leader].disk.term));
		voters = voters | ((Excused(j) != 0) != (subjects >> j & 1)) << j
	}
	next = (members[Tip(leader)] ^ Bit(changed)) & ALL;
	lastOf(changes & path[Tip(leader)]);
	total = last != 0 && !(known[v[leader].disk.term] & Bit(last)); /* a change is pending */
	fits = next != 0;
#ifdef PAIR
	fits = fits && changed != 0;
#endif
#ifndef NO_15_ONE
	fits = fits && (changed == NOBODY || !total);
#endif
#if defined(NO_15_EXCUSED)
	fits = fits && (subjects == 0 || FewExcused(members[Tip(leader)]))
#elif !defined(NO_13_MINORITY)
	fits = fits && FewExcused(next) && FewExcused(members[Tip(leader)]) && (!total || FewExcused(former[last]))
#endif
}

/* The counter of the next item may have compacted its log. That matters only if snapshots lose something. */
inline mayCompact() {
#ifdef LOSSY_SNAPSHOTS
	if
	:: compacted = compacted | Bit(items + 1)
	:: compacted = compacted & ~Bit(items + 1)
	fi;
#endif
	skip
}

/* A note may go back together with its disk. */
#ifdef NOTES
bit forgets; /* zero between steps */
#define mayLoseNote() pick(forgets, 1)
#define loseNote(who) v[who].note = (forgets -> 0 : v[who].note)
#else
#define mayLoseNote() skip
#define loseNote(who) skip
#endif

#ifdef TOGETHER
#define MayChangeWith(subjects) true
#else
#define MayChangeWith(subjects) (subjects == 0)
#endif

/* An ordinary candidate stays in its era, and needs an entry of a new era to campaign in it. */
#define MayStand(who, t) (InNewEra(t) == InNewEra(v[who].disk.term) && InNewEra(t) == InNewEra(termOf[v[who].disk.log]))

active proctype cluster() {
	d_step {
		start();
#ifdef EXCUSED /* a head start: the first entry has excused these voters, a bit for each, and all hold it */
		append(0, 0, EXCUSED, NOBODY);
		for (total : 1 .. N - 1) { replicate(total, 1, 1) }
		count();
#endif
#ifdef OVERRIDDEN /* a head start: voter 0 commits an entry and moves, and a mistaken vouch loses that entry */
		append(0, 0, 0, NOBODY); replicate(1, 1, 1); count();
		shutDown(0, MOVE); boot(0);
		shutDown(1, POWER_CUT); copyDisk(v[1].disk, found.saved); v[1].old = true; boot(1);
		beginEra(2, 2); vote(1, 2);
#endif
#ifdef OUTLIVED /* a head start: voter 0 still leads term 1, while the others commit in term 2, and come back on old disks */
		stand(1, 2); vote(2, 1); count();
		append(1, 0, 0, NOBODY); replicate(2, 2, 2); count();
		for (total : 1 .. 2) { shutDown(total, POWER_CUT); copyDisk(v[total].disk, found.saved); v[total].old = true; boot(total) }
		doubtful = 6;
#endif
		skip
	}
end:
	do
	:: atomic {
		tolerated -> pick(me, N - 1);
		if
		:: items - entries < CAMPAIGNS && v[me].disk.term < TERMS -> /* it campaigns */
			term = (v[me].disk.term < 1 -> 2 : v[me].disk.term + 1); pick(term, TERMS);
			if
			:: MayStand(me, term) -> mayCompact(); d_step { stand(me, term); skip }
			:: else -> goto done
			fi
#ifdef VOUCH
		:: items - entries < CAMPAIGNS && era == 0 -> /* it draws an era, above every term so far */
			d_step {
				term = 2;
				for (j : 1 .. items) { term = (termOf[j] < term -> term : termOf[j] + 1) }
				skip
			}
			pick(term, TERMS);
			if
			:: term <= TERMS -> d_step { beginEra(me, term); skip }
			:: else -> goto done
			fi
#endif
		:: v[me].asked -> /* it votes */
			which = 1; pick(which, items);
			if
			:: MayVote(me, which) -> d_step { vote(me, which); skip }
			:: else -> goto done
			fi
		:: v[me].leads && entries < ENTRIES -> /* it appends: those in other are excused or readmitted, and choice is added or removed */
#ifdef TOGETHER
			choice = (Size(seats >> 1) < EXCUSALS -> ALL : 0); pick(other, choice);
#else
			other = (Size(seats >> 1) < EXCUSALS -> 0 : NOBODY); pick(other, NOBODY); other = Bit(other) & ALL;
#endif
			choice = (Size(changes >> 1) < CHANGES && MayChangeWith(other) -> 0 : NOBODY); pick(choice, NOBODY);
			pick(which, doubtful); mayCompact();
			d_step {
				checkEntry(me, other, choice);
				if
				:: fits && !(which & ~doubtful) -> append(me, which, other, choice)
				:: else
				fi;
				skip
			}
		:: entries > 0 -> /* it takes entries from a leader */
			term = (v[me].disk.term < 1 -> 1 : v[me].disk.term); pick(term, TERMS); which = 1; pick(which, tip[term]);
			if
			:: MayHear(me, term) && Holds(tip[term], which) -> d_step { replicate(me, term, which); skip }
			:: else -> goto done
			fi
#ifdef SNAPSHOTS
		:: known[TERMS] -> /* it installs a snapshot */
			term = v[me].disk.term; pick(term, TERMS); which = 1; pick(which, items);
			if
			:: known[term] & Bit(which) -> d_step { install(me, term, which); skip }
			:: else -> goto done
			fi
#endif
		:: boots < BOOTS -> /* it restarts on its true disk */
			pick(other, MACHINES);
			d_step { shutDown(me, other); boot(me); skip }
#ifdef ANY_DISK
		:: boots < BOOTS -> /* it restarts on any disk */
			mayLoseNote();
			pick(other, MACHINES); pick(which, items); term = (which -> termOf[which] : 0); pick(term, TERMS); pick(choice, 1);
			d_step {
				checkOld(Bit(me));
				if
				:: fits && IsEntry(which) ->
					shutDown(me, other);
					v[me].disk.term = term; v[me].disk.voted = choice; v[me].disk.log = which; v[me].old = true;
					loseNote(me); boot(me)
				:: else
				fi;
				skip
			}
#else
		:: boots < BOOTS -> /* it restarts on an empty disk, or on the one that it left on its other machine */
			mayLoseNote();
			other = (v[me].elsewhere.commit -> MOVE : POWER_CUT); pick(choice, other != POWER_CUT);
			d_step {
				countsAsOld(me); checkOld(total << me);
				if
				:: fits -> shutDown(me, choice * other); copyDisk(v[me].disk, found.saved); v[me].old = total; loseNote(me); boot(me)
				:: else
				fi;
				skip
			}
#endif
		:: me == 0 /* nothing happens, but the items are counted again */
		:: else -> goto done
		fi;
		skip;
		d_step {
#if CHANGES > 0
			checkOld(0); tolerated = fits;
#endif
			if
			:: tolerated -> count()
			:: else
			fi;
			doubtful = 0;
			for (j : 0 .. N - 1) { doubtful = doubtful | v[j].unproven << j }
			skip
		}
done:	me = 0; other = 0; which = 0; term = 0; choice = 0
#ifdef NOTES
		forgets = 0
#endif
	}
	od
}
