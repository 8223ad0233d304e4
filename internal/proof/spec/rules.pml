/*
 * Raft, with rules 2 to 7 of trust.go, an operator's vouch, and rules 10 to 19 of README.md.
 *
 * This file holds the state and the steps. safety.pml takes the steps in every order, and
 * events.pml takes them in the order of one outage. Defining NO_x removes rule x, or a part of it.
 *
 * Entries and campaigns both need a quorum, so both are "items", numbered from 1 as they begin.
 * A Set has a bit for each item. A log is named by its last entry, and 0 is the log that all
 * begin with. Voter 0 leads term 1 from the start. The "counter" of an item is the replica that
 * adds up the votes, acknowledgements or attestations for it.
 *
 * The model allows more than the code would, which can only add violations:
 * - There are no clocks. Whatever a timer would start may happen at any moment, and whatever a
 *   timer would prevent (by a lease, a pre-vote, or a leader that steps down) is not prevented.
 * - An entry is counted even after its leader has gone, as attestations are.
 * - Whatever is committed is known to all who are in that term or a later one.
 * - An empty or damaged disk is not marked blank.
 * - A replica outside the membership may still campaign, lead, and be proven.
 *
 * A request, its sync, its witness and its reply are one step. witness.pml takes that step apart.
 */

#ifndef N
#define N 3         /* replicas, whether or not they are in the membership */
#endif
#ifndef FIRST
#define FIRST ALL   /* the first membership, with a bit for each voter */
#endif
#ifndef ENTRIES
#define ENTRIES 2   /* in all, on every branch */
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 1 /* in all */
#endif
#define ITEMS    (ENTRIES + CAMPAIGNS)
#define TERMS    (CAMPAIGNS + 1)
#define NOBODY   N
#define Bit(n)   (1 << (n))
#define ALL      (Bit(N) - 1)
#define Size(m)  (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1))

/* With PAIR, replica 0 stands for two voters that take every step together. Five that act apart are too many to search. */
#ifdef PAIR
#define Votes(m) (Size(m) + ((m) & 1))
#else
#define Votes(m) Size(m)
#endif

#if ITEMS < 8
#define Set byte
#else
#define Set short
#endif

typedef Disk {
	byte term;
	bit voted;
	byte log
}

typedef Witness {
	Disk saved;
	byte commit     /* 1 + the last entry that it knew to be committed while proven, or 0 if it is void */
}

typedef Voter {
	Disk disk;
	bit unproven;
	bit old;        /* its disk counts toward the minority, until it has caught up */
	bit moved;      /* rule 18: its disk was last proven on its other machine */
	bit leads;
	bit founder;    /* this boot was running when the new era was drawn */
	byte campaign;  /* the one that this boot is running */
	byte claim;     /* the commit of the witness that this boot passed, until it is proven */
	byte hears;     /* rule 2: the terms whose leaders have been alive together with this boot */
	Set asked;      /* rule 2: the campaigns that began during this boot */
	Set fresh;      /* the entries appended during this boot, while it is old */
	Set named;      /* the rolls that name this boot */
	Set doubted;    /* the rolls that name any boot of this voter as unproven */
	Set about;      /* the excusals and readmissions of this voter */
	Set excusals;   /* those that excuse */
	Set gave;       /* the open items to which any boot of this voter gave a word that counts */
	Set sure;       /* and gave it as proven or witnessed */
#ifdef NOTES
	byte note;      /* rule 19: the last change of voters that it has known to be committed. It outlives the disk */
#endif
	Witness elsewhere /* on its other machine */
}

Voter v[N];

byte items, entries;
byte termOf[ITEMS + 1];
byte indexOf[ITEMS + 1];
byte logOf[ITEMS + 1];  /* a campaign's log, or the entry itself */
Set path[ITEMS + 1];    /* an entry, with all before it */
byte members[ITEMS + 1]; /* the membership as of each entry */
byte former[ITEMS + 1];  /* for a change of voters, the membership before it */
Set changes;            /* the entries that add or remove a voter */
Set seats;              /* the entries that excuse or readmit any */
Set open;               /* the items that still lack a quorum */
Set compacted;          /* the items whose counter has replaced its committed log with a snapshot */
#ifdef NOTES
Set superseded;         /* the open items whose counter has heard of a change that it lacks */
#endif
byte era;               /* the first term of the history that a vouch began, or 0 */
Set voided;             /* with PARDON, the excusals and readmissions that the new history ignores */

byte led;               /* a bit for each term */
byte tip[TERMS + 1];    /* each leader's log */
Set known[TERMS + 1];   /* what can be known in each term to be committed */

hidden byte i, j, k, item, last, barred, waived, worth, trusted, present, running, enough;
hidden Witness found;

#define Holds(log, e)  ((e) == 0 || path[log] & Bit(e))
#define UpToDate(a, b) (termOf[a] > termOf[b] || termOf[a] == termOf[b] && indexOf[a] >= indexOf[b])
#define IsEntry(n)     (logOf[n] == (n))
#define InNewEra(t)    (era != 0 && (t) >= era)

inline lastOf(entrySet) {
	last = 0;
	do
	:: (entrySet) >> last > 1 -> last++
	:: else -> break
	od
}

inline copyDisk(to, from) {
	to.term = from.term; to.voted = from.voted; to.log = from.log
}

inline start() {
	members[0] = FIRST; termOf[0] = 1; led = Bit(1); v[0].leads = true;
	for (i : 0 .. N - 1) { v[i].disk.term = 1; v[i].disk.voted = true; v[i].hears = Bit(1) }
}

/* What the counter of an item may know to be committed. */
#define Known(n) (known[termOf[n] - !IsEntry(n)])

/* NO_x_EACH keeps rule x for the last voter, and forgets any further one that is excused. */
#define Further(who) ((who) != N - 1)

/* Rule 17: a snapshot carries all that the counter would have read from its log, so it loses nothing. */
#if defined(NO_17_DOUBTS) || defined(NO_17_EXCUSALS) || defined(NO_17_READMISSIONS) || defined(NO_17_MEMBERS) || defined(NO_17_EACH)
#define LOSSY_SNAPSHOTS
#endif
#define Compacted(n) ((compacted >> (n) & 1) * Known(n))
#ifdef NO_17_DOUBTS
#define LostDoubts(n) Compacted(n)
#else
#define LostDoubts(n) 0
#endif
#if defined(NO_17_EXCUSALS)
#define LostSeats(who, n) (Compacted(n) & v[who].excusals)
#elif defined(NO_17_EACH)
#define LostSeats(who, n) (Further(who) * Compacted(n) & v[who].excusals)
#elif defined(NO_17_READMISSIONS)
#define LostSeats(who, n) (Compacted(n) & ~v[who].excusals)
#else
#define LostSeats(who, n) 0
#endif
#ifdef NO_17_MEMBERS
#define LostChanges(n) Compacted(n)
#else
#define LostChanges(n) 0
#endif

/* The excusals and readmissions of a voter that a log holds, as seen in a term. */
#ifdef NO_PARDON_ERA
#define Pardoned(t) voided
#else
#define Pardoned(t) (InNewEra(t) * voided)
#endif
#define About(who, log, t) (v[who].about & path[log] & ~Pardoned(t))

/* Rules 12 and 13, given the last entry about a voter. A waived voter counts as present while it is silent. */
#define Excused(who) (v[who].excusals & Bit(last))
#define Settled (Known(item) & Bit(last))
#if defined(NO_12_APPEND)
#define Barred(who) (Excused(who) && Settled || !Excused(who) && !Settled)
#elif defined(NO_12_COMMIT)
#define Barred(who) Excused(who)
#elif defined(NO_12_VOTES)
#define Barred(who) ((Excused(who) || !Settled) && IsEntry(item))
#elif defined(NO_12_ACKS)
#define Barred(who) ((Excused(who) || !Settled) && !IsEntry(item))
#elif defined(NO_12_EACH)
#define Barred(who) ((Excused(who) || !Settled) && !Further(who))
#elif defined(NO_12_TOGETHER)
#define Barred(who) (Excused(who) || !Settled && !Further(who))
#elif defined(NO_12_VOUCHED)
#define Barred(who) ((Excused(who) || !Settled) && termOf[item] != era)
#else
#define Barred(who) (Excused(who) || !Settled)
#endif
#if defined(NO_13_COMMIT)
#define Waived(who) Excused(who)
#elif defined(NO_13_APPEND)
#define Waived(who) (!Excused(who) || Settled)
#else
#define Waived(who) (Excused(who) && Settled)
#endif

inline seat(who) {
	lastOf(About(who, logOf[item], termOf[item]) & ~LostSeats(who, item));
	barred = last != 0 && Barred(who);
	waived = last != 0 && Waived(who)
}

/* Rule 11: whether this boot counts as proven to the counter of an item. */
#ifdef NO_11_TERM
#define DoubtIsOver(who) (indexOf[v[who].claim - 1] >= indexOf[last])
#else
#define DoubtIsOver(who) UpToDate(v[who].claim - 1, last)
#endif
inline weigh(who, n) {
#ifdef NO_11_STALE
	last = 0;
#else
	lastOf(v[who].doubted & path[logOf[n]] & ~LostDoubts(n));
#endif
	worth = !v[who].unproven || v[who].claim && DoubtIsOver(who)
}

/*
 * A vouched boot counts as proven in the first term of the new era, if it could have voted in that
 * term, early or late. The operator vouches for every disk that is not old, and with MISTAKEN for all.
 * By rule 18 a disk that has moved refuses, unless the witness that it left is gone. An old disk cannot know.
 */
#ifdef NO_18
#define NoOtherWitness(who) true
#else
#define NoOtherWitness(who) (v[who].elsewhere.commit == 0 || !v[who].moved && !v[who].old)
#endif
#ifdef MISTAKEN
#define Vouched(who) NoOtherWitness(who)
#else
#define Vouched(who) (NoOtherWitness(who) && !v[who].old)
#endif
#ifdef NO_FOUNDERS
#define Founds(who, n) (termOf[n] == era && Vouched(who))
#else
#define Founds(who, n) (termOf[n] == era && Vouched(who) && v[who].founder)
#endif

/* Rule 19. A note is a list, so it shows nothing if the voters are the same again. */
#define Supersedes(who, log) (!Holds(log, v[who].note) && members[v[who].note] != members[log])

/* A boot's vote or acknowledgement reaches the counter, which has heard its note before. */
inline give(who, n) {
#if defined(NOTES) && defined(NO_19_PEERS)
	superseded = superseded | (Supersedes(who, logOf[n]) && (v[who].campaign == n || v[who].leads && v[who].disk.term == termOf[n])) << n;
#elif defined(NOTES) && !defined(NO_19)
	superseded = superseded | Supersedes(who, logOf[n]) << n;
#endif
	weigh(who, n);
	v[who].gave = v[who].gave | Bit(n);
	v[who].sure = v[who].sure | (worth || Founds(who, n)) << n
}

inline close(itemSet) {
	open = open & ~(itemSet);
#ifdef NOTES
	superseded = superseded & open;
#endif
	for (i : 0 .. N - 1) {
		v[i].gave = v[i].gave & open; v[i].sure = v[i].sure & open; v[i].asked = v[i].asked & open
	}
}

inline stepDown(who) {
	close(Bit(v[who].campaign));
	v[who].campaign = 0; v[who].leads = false
}

inline follow(who, newTerm) {
	if
	:: v[who].disk.term < newTerm -> v[who].disk.term = newTerm; v[who].disk.voted = false; stepDown(who)
	:: else
	fi
}

/* Rule 6. */
inline learn(who) {
#ifdef NOTES
	lastOf(changes & path[v[who].disk.log] & known[v[who].disk.term]);
	v[who].note = (last > v[who].note && !v[who].old -> last : v[who].note); /* an old boot may already have given its word without it */
#endif
	if
	:: path[v[who].disk.log] & known[v[who].disk.term] & v[who].fresh -> v[who].old = false; v[who].fresh = 0
	:: else
	fi;
	if
	:: path[v[who].disk.log] & known[v[who].disk.term] & v[who].named -> v[who].unproven = false; v[who].moved = false; v[who].claim = 0; v[who].named = 0
	:: else
	fi
}

/* The first promise: a term has one leader. */
inline takeOffice() {
	printf("campaign %d is won, for term %d\n", item, termOf[item]);
	assert(!(led & Bit(termOf[item])));
	led = led | Bit(termOf[item]);
	tip[termOf[item]] = logOf[item];
	for (k : 0 .. N - 1) {
		v[k].hears = v[k].hears | Bit(termOf[item]);
		if
		:: v[k].campaign == item -> stepDown(k); v[k].leads = true
		:: else
		fi
	}
}

/* A majority that rests on an operator's word must begin a history, even if all are present. OUTLIVED vouches for voters 1 and 2. */
#if defined(OUTLIVED) && !defined(NO_OUTRANK)
#define Overridden(m) (2 * Size((trusted | present & (Bit(1) | Bit(2))) & (m)) > Size(m))
#else
#define Overridden(m) false
#endif

#if defined(NOTES) && defined(NO_19_ACKS)
#define Superseded (superseded & Bit(item) && !IsEntry(item))
#elif defined(NOTES)
#define Superseded (superseded & Bit(item))
#else
#define Superseded false
#endif

/* Rule 3, in one membership. */
#define Quorum(m) (2 * Votes(trusted & (m)) > Votes(m) || ((m) & ~present) == 0 && !Overridden(m) && !Superseded)

/* Rule 14, while the log holds a change. AS_LIBRARY is the Raft library's rule: the former membership, until the counter applies the change. */
#define Joint (Quorum(members[last]) && (Settled || Quorum(former[last])))
#define AsLibrary (Quorum(former[last]) || Settled && Quorum(members[last]))
#if defined(AS_LIBRARY)
#define Changing AsLibrary
#elif defined(NO_14_VOTES)
#define Changing (IsEntry(item) -> Joint : AsLibrary)
#elif defined(NO_14_ACKS)
#define Changing (IsEntry(item) -> AsLibrary : Joint)
#elif defined(NO_14_FORMER)
#define Changing Quorum(members[last])
#else
#define Changing Joint
#endif

/* Sets enough if the item has a quorum. */
inline tally() {
	trusted = 0; present = 0;
	for (j : 0 .. N - 1) {
		seat(j);
		trusted = trusted | (v[j].sure & Bit(item) && !barred) << j;
		present = present | (v[j].gave & Bit(item) || waived) << j
	}
	lastOf(changes & path[logOf[item]] & ~LostChanges(item));
	enough = (last == 0 -> Quorum(FIRST) : Changing)
}

/* After a mistaken vouch, the two histories owe each other nothing. */
#ifdef MISTAKEN
#define Binds(early, late) (InNewEra(early) == InNewEra(late))
#else
#define Binds(early, late) true
#endif

/*
 * A replica that counts attestations may know, from a snapshot, that a later term committed the last change.
 * It then needs only the new membership, and must say that the entry was final by that later term.
 */
#ifdef NO_14_DECIDED
#define KnowsChange(t) (known[TERMS] & Bit(last))
#else
#define KnowsChange(t) (known[t] & Bit(last))
#endif
inline countLate() {
	for (j : termOf[item] .. TERMS) { known[j] = known[j] | (KnowsChange(j) && Binds(termOf[item], j) -> path[item] : 0) }
}

/* Rules 4 and 7: every item that has a quorum is won or committed at once, the latest first. */
inline count() {
	item = items + 1;
	do
	:: item == 1 -> break
	:: else ->
		item--;
		if
		:: open & Bit(item) -> tally()
		:: else -> enough = false
		fi;
		if
		:: enough ->
			if
			:: IsEntry(item) ->
				printf("entry %d is committed\n", item);
				for (j : termOf[item] .. TERMS) { known[j] = known[j] | (Binds(termOf[item], j) -> path[item] : 0) }
				for (j : 1 .. item) { close((termOf[j] == termOf[item] && IsEntry(j)) << j) }
			:: else -> takeOffice()
			fi
		:: !enough && open & Bit(item) && IsEntry(item) && last != 0 && Quorum(members[last]) -> countLate()
		:: else
		fi
	od;
	for (j : 0 .. N - 1) { learn(j) }
	/* The second promise: a leader holds all that was committed in its term or before. */
	for (j : 1 .. TERMS) { assert(!(led & Bit(j)) || (known[j] & ~path[tip[j]]) == 0) }
}

/* Rule 5. */
#define MayVote(who, c) (v[who].asked & Bit(c) && UpToDate(logOf[c], v[who].disk.log) && \
	(v[who].disk.term < termOf[c] || v[who].disk.term == termOf[c] && !v[who].disk.voted))

inline vote(who, c) {
	printf("voter %d votes in campaign %d\n", who, c);
	follow(who, termOf[c]);
	v[who].disk.voted = true;
	v[who].asked = v[who].asked & ~Bit(c);
	give(who, c)
}

inline stand(who, newTerm) {
	follow(who, newTerm);
	items++;
	termOf[items] = newTerm; logOf[items] = v[who].disk.log; open = open | Bit(items);
	v[who].campaign = items;
	printf("voter %d begins campaign %d, for term %d, with log %d\n", who, items, newTerm, v[who].disk.log);
	for (j : 0 .. N - 1) { v[j].asked = v[j].asked | Bit(items) }
	vote(who, items)
}

/* A candidate draws a new era, as founding.go does. */
inline beginEra(who, firstTerm) {
	printf("a new era begins at term %d\n", firstTerm);
	era = firstTerm;
	for (j : 0 .. N - 1) { v[j].founder = true }
	for (j : era .. TERMS) { known[j] = (Binds(era - 1, j) -> known[j] : known[j] & path[v[who].disk.log]) }
#ifdef PARDON
	voided = seats & path[v[who].disk.log];
#endif
	stand(who, era)
}

/* A voter installs a snapshot from any replica, and moves to a term by which it was committed. */
inline install(who, decided, upTo) {
	printf("voter %d installs a snapshot of log %d, in term %d\n", who, upTo, decided);
	follow(who, decided);
	if
	:: !Holds(v[who].disk.log, upTo) -> stepDown(who); v[who].disk.log = upTo
	:: else
	fi
}

#define MayHear(who, t) (v[who].hears & Bit(t) && v[who].disk.term <= t)
#ifdef NO_11_NAMED
#define Counts(who, e) (!v[who].unproven || v[who].named & path[e] || v[who].claim)
#else
#define Counts(who, e) (!v[who].unproven || v[who].named & path[e])
#endif

/* A voter takes the log of the leader of some term, up to an entry, and acknowledges it. */
inline replicate(who, reign, upTo) {
	printf("voter %d saves log %d, in term %d\n", who, upTo, reign);
	follow(who, reign);
	if
	:: v[who].campaign -> stepDown(who)
	:: else
	fi;
	v[who].disk.log = (Holds(v[who].disk.log, upTo) -> v[who].disk.log : upTo);
	learn(who);
	for (j : 1 .. upTo) {
		if
		:: path[upTo] & open & Bit(j) && termOf[j] == reign && Counts(who, j) -> give(who, j)
		:: else
		fi
	}
}

/*
 * A leader appends an entry. It is a roll for those of the given boots that are not proven. Those may be any, so
 * a leader is free to wait until a boot has answered a challenge (rule 11), if it neither names nor doubts it meanwhile. It may
 * also excuse some subjects, and readmit those of them that are excused, and it may add or remove one voter.
 */
#define Tip(leader) tip[v[leader].disk.term]
inline append(leader, boots, subjects, changed) {
	items++; entries++;
	termOf[items] = v[leader].disk.term; logOf[items] = items; open = open | Bit(items);
	indexOf[items] = indexOf[Tip(leader)] + 1;
	path[items] = path[Tip(leader)] | Bit(items);
	members[items] = members[Tip(leader)];
	printf("voter %d appends entry %d after %d\n", leader, items, Tip(leader));
	if
	:: changed != NOBODY ->
		printf("  which adds or removes voter %d\n", changed);
		changes = changes | Bit(items); former[items] = members[items]; members[items] = members[items] ^ Bit(changed)
	:: else
	fi;
	for (j : 0 .. N - 1) {
		v[j].fresh = v[j].fresh | v[j].old << items;
		if
		:: (boots) & Bit(j) && v[j].unproven ->
			printf("  which names the boot of voter %d\n", j);
			weigh(j, items);
			v[j].named = v[j].named | Bit(items);
			v[j].doubted = v[j].doubted | (!worth) << items
		:: else
		fi;
		if
		:: (subjects) & Bit(j) ->
			printf("  which excuses or readmits voter %d\n", j);
			lastOf(About(j, items, termOf[items]));
			v[j].excusals = v[j].excusals | (!Excused(j)) << items;
			seats = seats | Bit(items); v[j].about = v[j].about | Bit(items)
		:: else
		fi
	}
	Tip(leader) = items;
	replicate(leader, termOf[items], items)
}

/* Rule 10: what the witness of a running voter holds. */
#ifdef NO_11_COMMIT
#define Advances(who) (!v[who].unproven || v[who].claim)
#else
#define Advances(who) (!v[who].unproven)
#endif
inline witness(who, into) {
	lastOf(path[v[who].disk.log] & known[v[who].disk.term]);
	into.commit = (Advances(who) -> last + 1 : v[who].claim);
	into.saved.term = (into.commit -> v[who].disk.term : 0);
	into.saved.voted = (into.commit -> v[who].disk.voted : 0);
	into.saved.log = (into.commit -> v[who].disk.log : 0)
}

/* Rule 10: the test of a disk against a witness. */
#if defined(NO_10_TERM)
#define KeptVote(d, w) true
#elif defined(NO_10_VOTE)
#define KeptVote(d, w) (d.term >= w.term)
#else
#define KeptVote(d, w) (d.term > w.term || d.term == w.term && d.voted >= w.voted)
#endif
#ifdef NO_10_LOG
#define KeptLog(d, w) (indexOf[d.log] >= indexOf[w.log])
#else
#define KeptLog(d, w) UpToDate(d.log, w.log)
#endif

/* A process starts on the voter's disk, with the witness in found. */
inline boot(who) {
	stepDown(who);
	v[who].unproven = true; v[who].founder = false; v[who].asked = 0; v[who].fresh = 0; v[who].named = 0;
	v[who].claim = (KeptVote(v[who].disk, found.saved) && KeptLog(v[who].disk, found.saved) -> found.commit : 0);
	printf("voter %d boots in term %d with log %d (old: %d, witnessed: %d)\n", who, v[who].disk.term, v[who].disk.log, v[who].old, v[who].claim != 0);
	running = 0;
	for (j : 0 .. N - 1) { running = running | v[j].leads << v[j].disk.term }
	v[who].hears = running
}

/* Raises a variable to any value up to most. */
inline pick(variable, most) {
	do
	:: variable < (most) -> variable++
	:: break
	od;
	skip
}
