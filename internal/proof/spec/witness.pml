/*
 * The order of the steps in rule 10, for one voter on one machine. The process may crash between
 * any two of them, the power may fail, and the disk may be swapped while the process is down.
 * A number stands for how far the term, the vote and the log have got. safety.pml checks that
 * comparison on real terms and logs, abandoned branches included.
 *
 * NO_10_x removes one part of the rule. EXACT demands a disk that equals its witness, and not one
 * that is at least as far on.
 */

#ifndef SAVES
#define SAVES 4
#endif

byte written, synced; /* the disk, as a process reads it and as a power cut leaves it */
byte said;            /* the furthest that any packet has depended on */
byte witnessed;
bit valid = true;     /* the witness speaks for a proven boot */
bit trusted;          /* this boot is proven or witnessed */
bit swapped;          /* since this voter was last proven */
bit disturbed;        /* swapped, or its power cut, since then */

inline sync() { synced = written }
inline note() { witnessed = written; valid = trusted }
inline speak() { said = (said < written -> written : said) }
inline mayCrash() {
	if
	:: goto down
	:: skip
	fi
}

active proctype voter() {
down:
	do
	:: written = synced; valid = false; witnessed = 0; disturbed = true;
		assert(swapped || synced >= said) /* a power cut alone makes no disk old */
	:: select(written : 0 .. SAVES); synced = written; swapped = true; disturbed = true
#ifdef NO_10_OUTSIDE
		; witnessed = written /* it is part of the copy */
#endif
	:: break
	od;
#ifdef EXACT
	trusted = valid && written == witnessed;
#else
	trusted = valid && written >= witnessed;
#endif
	assert(!trusted || written >= said); /* a witnessed boot has forgotten nothing */
	assert(disturbed || trusted);        /* and a crash alone never costs its standing */
	mayCrash();
#ifndef NO_10_SYNC
	sync(); mayCrash();
#endif
#ifndef NO_10_START
	note(); mayCrash();
#endif
	do
	:: speak() /* such as an acknowledgement of what it already holds */
	:: written < SAVES ->
		written++; mayCrash();
		sync(); mayCrash();
#ifdef NO_10_ORDER
		speak(); mayCrash();
#endif
		note()
	:: !trusted && written >= said -> /* rule 6 */
		sync(); mayCrash();
		trusted = true; note(); swapped = false; disturbed = false
	:: goto down
	od
}
