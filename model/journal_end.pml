/*
 * What a shard's disks can tell of their last writes after a blackout: src/io/storage/end_page.cpp and
 * src/replication/election/quorum.cpp. It is a model of its own, since shard.pml treats a write as one step.
 *
 * Write w has entry w. It is a block of two pages and an end page, which land in any order, and the next write begins
 * on that end page. Disks do not affect each other, so each runs to the blackout in turn, and only sums are kept.
 */

#define NONE 0
#define MARK_TRAILS_ALONE 1    /* Nobody looks at the end pages. */
#define TORN_COUNTS_AS_BAD 2
#define TORN_COUNTS_AS_SOUND 3
#define FLIP_PASSES_FOR_TORN 4 /* An end page has no digests. */
#define DOUBT_RAISES_NO_ALERT 5
#ifndef BUG
#define BUG NONE
#endif
#define PLANTED(name) (BUG == name)

#define DISKS 5
#define WRITES 2
#define PAGES (2 * WRITES + 1)
#define HEAD(w) (2 * (w) - 2)
#define BODY(w) (2 * (w) - 1)
#define END(w) (2 * (w))

/* A page that is wiped or overwritten with noise looks like one that was never written. */
mtype = { unknown, end_page, data, flipped };
mtype page[PAGES];
byte reported, mark, w, p, found;
bool is_harmed, is_wiped, is_bad;

byte disks, harmed, wiped, bad, torn; /* How many disks. */
byte copies[WRITES + 1];              /* How many reported each entry, up to three. */
byte held;                            /* A bit for each entry that some disk still has. */

hidden int nothing_is_lost_in_silence, a_loss_stops_the_shard, a_blackout_resumes, is_lost, has_hole, stops, alerts;

#define IS_INTACT(w) (page[HEAD(w)] == data && page[BODY(w)] == data)
#define HAS_LANDED(p) (page[p] == data || page[p] == flipped)
#define NEXT (reported + 1)
#define COUNT(sum) sum = (sum < 3 -> sum + 1 : 3)

inline run_until_the_blackout() {
    page[0] = end_page;
    do
    :: reported < WRITES -> page[HEAD(NEXT)] = data
    :: reported < WRITES -> page[BODY(NEXT)] = data
    :: reported < WRITES -> page[END(NEXT)] = end_page
    :: reported < WRITES && IS_INTACT(NEXT) && page[END(NEXT)] == end_page -> reported++
    :: mark = reported
    :: break
    od
}

/* Bits flip in blocks, and any page is wiped. A flip in the bytes that name a block's place counts as a wipe. */
inline suffer_damage() {
    for (p : 0 .. PAGES - 1) {
        if
        :: true
        :: page[p] == data -> page[p] = flipped; is_harmed = true
        :: page[p] != unknown -> page[p] = unknown; is_harmed = true; is_wiped = true
        fi
    }
}

/* HighWater::settle and examine_ending */
inline examine() {
    for (w : 1 .. WRITES) {
        if
        :: IS_INTACT(w) -> is_bad = is_bad || (w > found + 1 && w - 1 > mark); found = w; held = held | (1 << w)
        :: else
        fi;
        if
        :: w <= reported -> COUNT(copies[w])
        :: else
        fi
    };
    is_bad = is_bad || found < mark;
    found = (found < mark -> mark : found);
    if
    :: page[END(found)] != end_page && !PLANTED(MARK_TRAILS_ALONE) ->
        for (w : found + 2 .. WRITES) { is_bad = is_bad || HAS_LANDED(HEAD(w)) || page[END(w)] == end_page };
        w = found + 1;
        is_bad = is_bad || (w <= WRITES && page[END(w)] == end_page && HAS_LANDED(HEAD(w)) && HAS_LANDED(BODY(w)) &&
                            !PLANTED(FLIP_PASSES_FOR_TORN));
        torn = torn + (!is_bad && torn < 3)
    :: else
    fi;
    bad = bad + (is_bad && bad < 3);
    harmed = harmed + (is_harmed && harmed < 3);
    wiped = wiped + (is_wiped && wiped < 2);
    for (p : 0 .. PAGES - 1) { page[p] = unknown };
    reported = 0; mark = 0; found = 0; w = 0; p = 0; is_harmed = false; is_wiped = false; is_bad = false;
    disks++
}

/* quorum_of, once every disk has answered. */
inline decide() {
    is_lost = false;
    for (w : 1 .. WRITES) { is_lost = is_lost || (copies[w] == 3 && ((held >> w) & 1) == 0) };
    has_hole = ((held + 2) & held) != 0;
    stops = bad >= 3 || (bad + torn >= 3 && (bad == 2 || PLANTED(TORN_COUNTS_AS_BAD)) && !PLANTED(TORN_COUNTS_AS_SOUND));
    alerts = bad + torn >= 3 && !PLANTED(DOUBT_RAISES_NO_ALERT);

    nothing_is_lost_in_silence = !is_lost || has_hole || stops || alerts;
    assert(nothing_is_lost_in_silence);
    /* Two disks that are wiped just where their last writes were cannot be told from two torn ones. */
    a_loss_stops_the_shard = !is_lost || has_hole || stops || wiped >= 2;
    assert(a_loss_stops_the_shard);
    a_blackout_resumes = !stops || harmed >= 3 || (harmed == 2 && torn > 0);
    assert(a_blackout_resumes)
}

active proctype blackout() {
    for (p : 0 .. PAGES - 1) { page[p] = unknown };
    do
    :: disks < DISKS ->
        run_until_the_blackout();
        if
        :: atomic { suffer_damage() }
        :: d_step { for (p : 0 .. PAGES - 1) { page[p] = unknown }; is_harmed = true; is_bad = true }
        fi;
        d_step { examine() }
    :: else -> break
    od;
    skip;
    d_step { decide() }
}
