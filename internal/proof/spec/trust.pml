/*
 * Rules 3 to 7 of internal/replica/consensus/trust.go, on top of Raft, for three voters.
 * Voter 0's disk may be old or empty. README.md says what is left out, and why.
 */

#ifndef TERMS
#define TERMS 3    /* the last term */
#endif
#ifndef LOG
#define LOG 2      /* the longest log */
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* in all, on any disk */
#endif

#define ABSENT   0
#define BLANK    1
#define UNPROVEN 2
#define PROVEN   3

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2

typedef Log {
	byte length;
	byte at[LOG + 1] /* each entry's term, from index 1 */
}

typedef Trio { byte by[3] }

typedef Voter {
	byte term;
	byte vote;           /* 0 if it has not voted in this term */
	Log log;
	byte standing = PROVEN;
	byte role;
	Trio grants;         /* the standing under which each vote was granted */
	Trio acked;          /* the furthest acknowledgement */
	Trio sure;           /* the furthest from a proven boot */
	Trio saved[LOG + 1]; /* for each roll, the standing of each voter that counts for it */
	byte limit           /* rule 7 */
}

Voter v[3];
byte restarts;

/* Every entry is a roll. It names the boots whose bits are set, until they end or are proven. */
byte names[TERMS * LOG];
#define Names(t, n) names[(t - 1) * LOG + n - 1]
#define Named(who, t, n) (Names(t, n) & 1 << who)

/* The history. */
bit led[TERMS + 1];
Log logOf[TERMS + 1];  /* each term's leader's */
byte final[LOG + 1];   /* the term of the entry committed at each index */
byte finalIn[LOG + 1]; /* the first term in which it was */

hidden byte i, j, k;
byte me, other, index, someTerm; /* zero between steps */

#define Count(trio, least) ((trio.by[0] >= least) + (trio.by[1] >= least) + (trio.by[2] >= least))
#define Last(who) v[who].log.at[v[who].log.length]
#define UpToDate(a, b) (Last(a) > Last(b) || Last(a) == Last(b) && v[a].log.length >= v[b].log.length)

#ifdef NO_RULE_3
#define Quorum(trio) (Count(trio, UNPROVEN) >= 2)
#else
#define Quorum(trio) (Count(trio, PROVEN) >= 2 || Count(trio, BLANK) == 3 && Count(trio, UNPROVEN) >= 2)
#endif

#ifdef NO_RULE_4
#define Elected(who) (Count(v[who].grants, BLANK) >= 2)
#else
#define Elected(who) Quorum(v[who].grants)
#endif

#ifdef NO_RULE_5
#define Ballot(candidate) (candidate + 1)
#define MayVote(who, candidate) (v[who].vote == 0 || v[who].vote == Ballot(candidate))
#else
#define Ballot(candidate) 1
#define MayVote(who, candidate) (v[who].vote == 0)
#endif

#define Committed(who, n) (final[n] == v[who].log.at[n] && finalIn[n] <= v[who].term)
#if defined(NO_RULE_6_COMMIT)
#define Proves(who, n) Named(who, v[who].log.at[n], n)
#elif defined(NO_RULE_6_NAME)
#define Proves(who, n) Committed(who, n)
#else
#define Proves(who, n) (Named(who, v[who].log.at[n], n) && Committed(who, n))
#endif

#ifdef NO_RULE_7
#define Counts(self, who, n) (v[self].acked.by[who] >= n)
#else
#define Counts(self, who, n) (v[self].sure.by[who] >= n || v[self].acked.by[who] >= n && v[self].limit >= n)
#endif

inline raise(variable, value) {
	variable = (variable < value -> value : variable)
}

inline copy(target, source, upTo) {
	target.length = upTo;
	for (i : 1 .. LOG) { target.at[i] = (i <= upTo -> source.at[i] : 0) }
}

inline stepDown(who) {
	v[who].role = FOLLOWER;
	v[who].limit = 0;
	for (j : 0 .. 2) {
		v[who].grants.by[j] = ABSENT;
		v[who].acked.by[j] = 0;
		v[who].sure.by[j] = 0;
		for (i : 1 .. LOG) { v[who].saved[i].by[j] = ABSENT }
	}
}

inline follow(who, newTerm) {
	v[who].vote = (v[who].term == newTerm -> v[who].vote : 0);
	v[who].term = newTerm;
	stepDown(who)
}

inline setStanding(who, value) {
	v[who].standing = value;
	for (j : 0 .. TERMS * LOG - 1) { names[j] = names[j] & ~(1 << who) }
}

/* The promises: one leader in a term, and no later leader lacks what was committed. */
inline takeOffice(self) {
	assert(!led[v[self].term]);
	led[v[self].term] = true;
	copy(logOf[v[self].term], v[self].log, v[self].log.length);
	stepDown(self);
	v[self].role = LEADER;
	v[self].limit = v[self].log.length
}

inline checkLeaders() {
	for (k : 1 .. TERMS) {
		for (i : 1 .. LOG) { assert(!led[k] || final[i] == 0 || k < finalIn[i] || logOf[k].at[i] == final[i]) }
	}
}

/* Rule 4. */
inline grant(self, who) {
	v[who].vote = Ballot(self);
	v[self].grants.by[who] = v[who].standing;
	if
	:: Elected(self) -> takeOffice(self)
	:: else
	fi
}

inline commit(self, upTo) {
	for (j : 1 .. upTo) {
		assert(final[j] == 0 || final[j] == v[self].log.at[j]);
		finalIn[j] = (final[j] == 0 || finalIn[j] > v[self].term -> v[self].term : finalIn[j]);
		final[j] = v[self].log.at[j]
	}
	raise(v[self].limit, upTo)
}

/* Rule 7. */
inline acknowledge(self, who, upTo) {
	raise(v[self].acked.by[who], upTo);
	raise(v[self].sure.by[who], (v[who].standing == PROVEN) * upTo);
	for (i : 1 .. LOG) {
		if
		:: i <= upTo && i > v[self].limit && (v[who].standing == PROVEN || Named(who, v[self].term, i)) ->
			raise(v[self].saved[i].by[who], v[who].standing);
			raise(v[self].limit, Quorum(v[self].saved[i]) * i)
		:: else
		fi
	}
	for (i : 1 .. LOG) {
		if
		:: v[self].log.at[i] == v[self].term && Counts(self, 0, i) + Counts(self, 1, i) + Counts(self, 2, i) >= 2 -> commit(self, i)
		:: else
		fi
	}
	for (i : 1 .. LOG) { /* forget what can no longer matter */
		for (j : 0 .. 2) {
			if
			:: i <= v[self].limit -> v[self].saved[i].by[j] = ABSENT
			:: else
			fi;
			if
			:: i <= v[self].limit && (v[self].log.at[i] != v[self].term || Committed(self, i)) && v[self].acked.by[j] == i -> v[self].acked.by[j] = 0
			:: else
			fi;
			if
			:: i <= v[self].limit && v[self].sure.by[j] == i -> v[self].sure.by[j] = 0
			:: else
			fi
		}
	}
}

/* Rule 6. */
inline callRoll(self) {
	v[self].log.length++;
	Last(self) = v[self].term;
	copy(logOf[v[self].term], v[self].log, v[self].log.length);
	Names(v[self].term, v[self].log.length) = (v[0].standing != PROVEN) | (v[1].standing != PROVEN) << 1 | (v[2].standing != PROVEN) << 2
}

inline prove() {
	for (k : 0 .. 2) {
		for (i : 1 .. v[k].log.length) {
			if
			:: v[k].standing != PROVEN && Proves(k, i) -> setStanding(k, PROVEN)
			:: else
			fi
		}
	}
}

/* A leader saves its own log, or brings a follower's to match it up to an index. */
inline replicate(self, who, upTo) {
	if
	:: who != self -> follow(who, v[self].term)
	:: else
	fi;
	if
	:: v[who].log.at[upTo] != v[self].log.at[upTo] -> copy(v[who].log, v[self].log, upTo)
	:: else
	fi;
	acknowledge(self, who, upTo)
}

/* Rule 1. */
inline boot(who, blank) {
	restarts++;
	stepDown(who);
	setStanding(who, (blank -> BLANK : UNPROVEN))
}

inline pick(variable, most) {
	do
	:: variable < most -> variable++
	:: break
	od;
	skip
}

active proctype cluster() {
	do
	:: atomic {
		pick(me, 2);
		if
		:: v[me].term < TERMS ->
			someTerm = v[me].term + 1; pick(someTerm, TERMS);
			d_step { follow(me, someTerm); v[me].role = CANDIDATE; grant(me, me); skip }
		:: v[me].role == CANDIDATE ->
			pick(other, 2);
			d_step {
				if
				:: other != me && UpToDate(me, other) &&
				   (v[other].term < v[me].term || v[other].term == v[me].term && MayVote(other, me)) ->
					follow(other, v[me].term); grant(me, other)
				:: else
				fi;
				skip
			}
#ifdef VOTES_ACKNOWLEDGE
		:: v[me].role == LEADER -> /* a vote, early or late, stands for an acknowledgement of the voter's whole log */
			pick(other, 2);
			d_step {
				if
				:: other != me && v[other].log.length > 0 && Last(other) < v[me].term && Last(other) == v[me].log.at[v[other].log.length] &&
				   (v[other].term < v[me].term || v[other].term == v[me].term && MayVote(other, me)) ->
					follow(other, v[me].term); v[other].vote = Ballot(me); acknowledge(me, other, v[other].log.length)
				:: else
				fi;
				skip
			}
#endif
		:: v[me].role == LEADER && v[me].log.length < LOG ->
			d_step { callRoll(me); replicate(me, me, v[me].log.length); skip }
		:: v[me].role == LEADER && v[me].log.length > 0 ->
			pick(other, 2); index = 1; pick(index, v[me].log.length);
			d_step {
				if
				:: v[other].term <= v[me].term -> replicate(me, other, index)
				:: else
				fi;
				skip
			}
		:: restarts < RESTARTS -> /* on its true disk */
			d_step { boot(me, v[me].standing == BLANK); skip }
		:: restarts < RESTARTS && me == 0 -> /* on an empty one */
			d_step { v[0].term = 0; v[0].vote = 0; copy(v[0].log, logOf[0], 0); boot(0, true); skip }
		:: restarts < RESTARTS && me == 0 -> /* on an old one: any term so far, and any log that there has been by then */
			pick(someTerm, v[0].term); pick(other, someTerm); pick(index, logOf[other].length);
			d_step { v[0].term = someTerm; v[0].vote = 0; copy(v[0].log, logOf[other], index); boot(0, false); skip }
		:: else
		fi;
		skip;
		d_step { prove(); checkLeaders(); me = 0; other = 0; index = 0; someTerm = 0 }
	}
	od
}
