/*
 * No log holds a parcel twice: internal/replica/order/intake.go and offer.go.
 * Any log may win any term, so this needs nothing of Raft but that one position stands for one log.
 */

#ifndef TERMS
#define TERMS 4 /* the last term */
#endif
#ifndef LOG
#define LOG 5   /* the longest log */
#endif

#define OTHER  0
#define PARCEL 1

typedef Log {
	byte length;
	byte term[LOG + 1]; /* of each entry, from index 1 */
	bit holds[LOG + 1]  /* the parcel */
}

Log logOf[TERMS + 1]; /* each term's leader's */
bit led[TERMS + 1];
byte inherited[TERMS + 1];
bit taken[TERMS + 1];

/* The parcel's sender has executed one leader's log up to an index. It may go back, or turn to another. */
byte follows, executed;
byte sentTo, reviewed; /* terms */

/* A packet may come at any later time, and more than once. An offer names a position. */
bit sent[TERMS + 1];
byte offeredTerm[TERMS + 1], offeredIndex[TERMS + 1];

hidden byte i, copies;
byte t, u, n; /* zero between steps */

#define HeadTerm logOf[follows].term[executed]
#define Logged (executed >= 1 && logOf[follows].holds[1] || executed >= 2 && logOf[follows].holds[2] || \
	executed >= 3 && logOf[follows].holds[3] || executed >= 4 && logOf[follows].holds[4] || executed >= LOG && logOf[follows].holds[LOG])

/* The winner looks for the parcel in what it has inherited beyond the offer's position. */
#define Beyond(t, i) (offeredIndex[t] < i && i <= inherited[t] && logOf[t].holds[i])
#ifdef NO_OFFER_END
#define Found(t) false
#else
#define Found(t) (Beyond(t, 2) || Beyond(t, 3) || Beyond(t, 4) || Beyond(t, LOG))
#endif
#ifdef NO_OFFER_TERM
#define TakesOffer(t) (offeredIndex[t] <= inherited[t] && !Found(t))
#else
#define TakesOffer(t) (offeredIndex[t] <= inherited[t] && logOf[t].term[offeredIndex[t]] == offeredTerm[t] && !Found(t))
#endif

inline append(to, what) {
	logOf[to].length++;
	logOf[to].term[logOf[to].length] = to;
	logOf[to].holds[logOf[to].length] = what;
	copies = 0;
	for (i : 1 .. LOG) { copies = copies + logOf[to].holds[i] }
	assert(copies <= 1)
}

inline pick(variable, most) {
	do
	:: variable < most -> variable++
	:: break
	od;
	skip
}

active proctype cluster() {
	d_step { led[1] = true; append(1, OTHER); follows = 1; executed = 1 }
	do
	:: atomic {
		t = 1; pick(t, TERMS);
		if
		:: !led[t] -> /* it wins, with any part of any earlier log */
			pick(u, t - 1); pick(n, logOf[u].length);
			d_step {
				if
				:: n > 0 && n < LOG ->
					for (i : 1 .. n) { logOf[t].term[i] = logOf[u].term[i]; logOf[t].holds[i] = logOf[u].holds[i] }
					logOf[t].length = n; inherited[t] = n; led[t] = true;
					append(t, OTHER)
				:: else
				fi;
				skip
			}
		:: led[t] && !taken[t] && logOf[t].length < LOG && (sent[t] || offeredIndex[t] != 0 && TakesOffer(t)) ->
			d_step { taken[t] = true; append(t, PARCEL); skip }
		:: led[t] ->
			n = 1; pick(n, logOf[t].length);
			d_step {
				reviewed = (t == follows && n >= executed -> reviewed : 0);
				follows = t; executed = n;
				reviewed = (HeadTerm == t -> t : reviewed)
			}
		:: led[t] && t >= sentTo && !Logged &&
#ifdef NO_REVIEW
		   true
#else
		   (sentTo == 0 || sentTo == t || reviewed == t)
#endif
		   -> sent[t] = true; sentTo = t
		:: t > HeadTerm && t > sentTo && !Logged -> /* even while an earlier term goes on, and more than once */
			d_step {
				offeredTerm[t] = HeadTerm; offeredIndex[t] = executed;
#if defined(NO_OFFER_REVIEW)
				sentTo = t
#elif !defined(NO_OFFER_MARK)
				sentTo = (sentTo == 0 -> HeadTerm : sentTo)
#endif
			}
		:: else
		fi;
		t = 0; u = 0; n = 0
	}
	od
}
