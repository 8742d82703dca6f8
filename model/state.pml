/* The bounds of a run, and the state of one shard. */

#ifndef BOXES
#define BOXES 4 /* At most 6. */
#endif
#ifndef MEMBERS
#define MEMBERS 4 /* Of the first line-up. */
#endif
#ifndef MOST_MEMBERS
#define MOST_MEMBERS 4 /* Of a later one. */
#endif
#ifndef EPOCHS
#define EPOCHS 1
#endif
#ifndef ROUNDS
#define ROUNDS 2 /* Terms in each epoch. EPOCHS * ROUNDS is at most 8. */
#endif
#ifndef CLAIMS
#define CLAIMS 1 /* Besides the one that began the shard. */
#endif
#ifndef OPEN_CLAIMS
#define OPEN_CLAIMS 1 /* At the same time. */
#endif
#ifndef RENEWALS
#define RENEWALS 0 /* Of the claims, so many may renew a term. */
#endif
#ifndef INPUTS
#define INPUTS 0 /* Terms that log an entry after their Begin. */
#endif
#ifndef CHANGES
#define CHANGES 0 /* Of the members. */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 0 /* Restarts with an old or empty disk. The promises allow two. */
#endif
#ifndef HOLES
#define HOLES 0 /* Of those disks, so many may be damaged instead. */
#endif
#ifndef SLOW_SYNCS
#define SLOW_SYNCS 0 /* Every other write is synced at once. */
#endif
#ifndef SKIPS
#define SKIPS 0
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0 /* Besides those that fill a gap. */
#endif

/*
 * Term t has entries 2t, its Begin, and 2t + 1. A set of entries or of boxes is a mask of bits. A log is the set of all
 * entries from the shard's beginning, and also stands for the position of its last entry: the greater mask is the
 * further one by term and index.
 */
#define TERMS (EPOCHS * ROUNDS)
#define ENTRIES (2 * TERMS)
#if ENTRIES < 16
#define Entries short
#else
#define Entries int
#endif

#define BIT(n) (1 << (n))
#define BELOW(n) (BIT(n) - 1)
#define HAS(set, n) (((set) >> (n)) & 1)
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BOXES_IN(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

#define BEGIN(term) (2 * (term))
#define TERM_OF(entry) ((entry) / 2)
#define EPOCH_OF(term) ((term) / ROUNDS)
#define LOG_TO(entry) (log_of[TERM_OF(entry)] & BELOW((entry) + 1))

/* A fence is odd if it is a promise to a term, and even if it only refuses earlier epochs. */
#define PROMISE_TO(term) (2 * (term) + 1)
#define START_OF(epoch) (2 * (epoch) * ROUNDS)

typedef Box {
    /* On its disk. */
    Entries journal;
    Entries snapshot;
    /* In memory. */
    Entries unsynced;
    Entries log;
    Entries base;   /* Where its log starts. There is a gap if this is not the snapshot. */
    Entries beyond; /* Replica::reach_on_disk_ */
    Entries owed;   /* What it will acknowledge once it has synced. */
    byte fence;
    byte renewed; /* A lower fence, whose one term it still follows. Zero if there is none. */
    byte first_epoch;
    /* What it has told primaries. */
    Entries held;
    Entries held_unbroken;
    bool has_led /* In the map's latest epoch. Only the checks know this. */
};
Box box[BOXES];

typedef Claim {
    byte term; /* Zero if there is no claim. */
    byte claimant; /* A set of one box. */
    byte renews; /* The fence of the term that it renews, or zero. */
    byte voters;
    byte first_epoch[BOXES];
    Entries reach[BOXES];
    Entries spliced; /* Zero until it has read the voters' disks. */
    Entries spliced_from;
    bool is_further /* The claimant has counted itself among those that reach beyond what it spliced. */
};
Claim claim[OPEN_CLAIMS];

/* The map, as it was at the end of each epoch. Its line-ups are those of the epochs from `settled` on. */
byte epoch;
byte members[EPOCHS];
byte settled[EPOCHS];
Entries led[EPOCHS]; /* The Begin of the term that settled. The real map may know of a later one. */

byte rounds[EPOCHS];     /* Terms drawn so far. */
Entries log_of[TERMS];   /* All that each term's primary ever logs. Empty unless the term was won. */
Entries commits;         /* Entries that three disks acknowledged. Each commits all that leads to it. */
Entries committed;
Entries saved;           /* The log through the last entry for which a client may have an acknowledgement. */

byte claims, renewals, inputs, changes, restarts, bad_disks, holes, slow_syncs, skips, snapshots;

/* The choices of the present step. They are zero between steps. */
byte b, c, e, n;
bool slow;

/* Scratch, never live outside a d_step. */
hidden int i, j, k, count, listed, found, result, from, since, vouching, counted, entries, start, furthest, promised;
hidden int further, is_quorum, is_all, is_whole;

#define FOR(v, first, end) v = first; do :: v >= (end) -> break :: else ->
#define NEXT(v) ; v++ od; skip
#define WHEN(condition) if :: !(condition) :: else ->
#define END fi

inline choose(choice, set) {
    if
    :: HAS(set, 0) -> choice = 0
    :: HAS(set, 1) -> choice = 1
    :: HAS(set, 2) -> choice = 2
    :: HAS(set, 3) -> choice = 3
    :: HAS(set, 4) -> choice = 4
    :: HAS(set, 5) -> choice = 5
    fi
}

/* Sets `result` to the epoch of a log's last entry. */
inline find_epoch(a_log) {
    result = 0;
    do
    :: (a_log) >= BIT(START_OF(result + 1)) -> result++
    :: else -> break
    od;
    skip
}

/* Sets `listed` to the boxes of the line-ups from one epoch through another. */
inline find_listed(first_, last_) {
    listed = 0;
    FOR(j, first_, last_ + 1) listed = listed | members[j] NEXT(j)
}

/* longest_chain and furthest_position: set `result` and `furthest`. */
inline find_chain(journal_, snapshot_) {
    result = snapshot_;
    furthest = snapshot_;
    FOR(j, 0, ENTRIES)
        WHEN(HAS(journal_, j))
            found = LOG_TO(j);
            furthest = MAX(furthest, found);
            WHEN(WITHIN(found, journal_ | (WITHIN(snapshot_, found) -> snapshot_ : 0))) result = MAX(result, found) END
        END
    NEXT(j)
}

/* Sets `count` to the index of a log's last entry. */
inline find_length(a_log) {
    count = 0;
    FOR(k, 0, ENTRIES) count = count + HAS(a_log, k) NEXT(k)
}
