/*
 * One shard's commit, promotion, joining and recovery from disk, as src/replication and src/cluster do them.
 *
 * A box may stand still for any time, so loss, delay, partitions and pauses are all among the interleavings. It learns
 * of a frame by looking at its sender: a frame that arrives after its sender has moved on does what it would have done
 * just before. For the same reason a box restarts at the moment when the map records it.
 */

#include "state.pml"
#include "rules.pml"
#include "planted_bugs.pml"
#include "promises.pml"

#define FOLLOWS(b) (box[b].role == backup || box[b].role == joiner)
#define HEARS(b, p) (FOLLOWS(b) && box[p].role == primary && HAS(box[p].members, b) && HEEDS(b, p))
#define UP_TO_DATE(b) (box[b].epoch == epoch)

inline forget(b) {
    box[b].role = outsider;
    box[b].members = 0;
    box[b].opening = 0;
    box[b].log = 0;
    box[b].committed = 0;
    box[b].matched = 0
}

inline append(b, entry) {
    box[b].log = box[b].log | BIT(entry);
    box[b].unsynced = box[b].unsynced | BIT(entry)
}

/* The store then gives up every entry at or before the snapshot's position. */
inline save_snapshot(b, state) {
    box[b].snapshot = state;
    find_last(box[b].snapshot);
    box[b].journal = (box[b].snapshot == 0 -> (box[b].journal) : box[b].journal & ~(BIT(last + 1) - 1))
}

/* Primary::seal */
inline order(p, entry) {
    append(p, entry);
    history[entry] = box[p].log;
    point = (LETS_OUT_ON_APPEND -> COUNT(box[p].log) : 0);
    reveal(p)
}

/* Membership::carries_over and Membership::follow_map */
inline adopt_map(b) {
    box[b].epoch = epoch;
    box[b].members = 0;
    box[b].opening = 0;
    if
    :: HAS(complete, b)
    :: else -> forget(b)
    fi;
    if
    :: !HAS(members, b)
    :: HAS(members, b) && recovering -> box[b].role = recoverer
    :: HAS(members, b) && !recovering && leader == b ->
        check_successor(b);
        box[b].committed = (box[b].role == rebuilt -> box[b].matched : box[b].committed);
        box[b].role = primary;
        box[b].members = members;
        box[b].opening = 2 * changes;
        box[b].matched = 0;
        order(b, 2 * changes)
    :: else ->
        box[b].role = (HAS(complete, b) -> backup : joiner);
        box[b].matched = box[b].committed
    fi
}

/* Backup::heed. A joiner's log begins at the first commit point that it hears. */
inline hear_commit_point(b, p) {
    find_prefix(box[p].log, box[p].committed);
    box[b].log = (box[b].log == 0 -> (part) : box[b].log);
    assert(COVERS(box[b].log, part));
    box[b].committed = box[p].committed;
    box[b].matched = (box[b].matched < box[b].committed -> box[b].committed : box[b].matched)
}

/* Backup::take. It compares only the epoch at that index, and never the predecessor. */
inline take_entry(b, p) {
    find_prefix(box[p].log, box[b].matched + 1);
    find_last(part);
    point = last;
    find_prefix(box[b].log, box[b].matched + 1);
    find_last(part);
    if
    :: COUNT(part) > box[b].matched && last / 2 == point / 2
    :: else ->
        find_prefix(box[b].log, box[b].matched);
        box[b].log = part;
        append(b, point)
    fi;
    box[b].matched++;
    assert(COVERS(box[b].log, history[point]))
}

/* Uploads::offer and Backup::install: a committed snapshot from the joiner's own epoch. */
inline install_snapshot(b, p) {
    hear_commit_point(b, p);
    save_snapshot(b, part);
    box[b].role = backup
}

/* Replicator::advance_commit: to the nearest point that it can, since later acknowledgements may be slow. */
inline advance_commit(p) {
    for (point : box[p].committed + 1 .. COUNT(box[p].log)) {
        if
        :: COMMITS_OWN_EPOCH(p, point) -> break
        :: else
        fi
    }
    quorum = (SAVED(p) >= point);
    for (j : 0 .. BOXES - 1) { quorum = quorum + (HEARS(j, p) && box[j].matched >= point && SAVED(j) >= point) };
    if
    :: quorum >= COPIES_TO_COMMIT(p) ->
        box[p].committed = point;
        point = LET_OUT(p);
        reveal(p);
        check_disks()
    :: else
    fi
}

/* Recovery::rebuild. What two other disks hold too is noted in `matched`, and counts as committed once the box leads. */
inline rebuild(b) {
    find_reach(SOURCES);
    find_last(part);
    assert(HAS(reach, last));
    box[b].log = history[last];
    check_successor(b);
    part = 0;
    for (j : 0 .. BOXES - 1) {
        part = (HAS(SOURCES, j) && COVERS(box[b].log, box[j].snapshot) -> part | box[j].snapshot : part)
    }
    save_snapshot(b, part);
    box[b].committed = COUNT(part);
    box[b].unsynced = box[b].unsynced | (box[b].log & ~part);
    box[b].matched = box[b].committed;
    point = box[b].committed;
    for (other : 0 .. BOXES - 1) {
        find_reach(SOURCES & BIT(other) & ~BIT(b));
        last = COUNT(reach & box[b].log);
        box[b].matched = (HELD_BY_BOTH(last, point) > box[b].matched -> HELD_BY_BOTH(last, point) : box[b].matched);
        point = (last > point -> last : point)
    }
    box[b].role = rebuilt
}

#define ANSWERS(b) (!HAS(SOURCES, b) || UP_TO_DATE((b) % BOXES))
#define ALL_ANSWER (ANSWERS(0) && ANSWERS(1) && ANSWERS(2) && ANSWERS(3))

inline release_keepers() {
    keepers = (KEEPERS_MAY_GO -> 0 : keepers);
    bad_disks = (COUNT(complete) >= 3 -> 0 : bad_disks)
}

proctype Host(byte self) {
end:
    do
    :: d_step { !UP_TO_DATE(self) -> adopt_map(self) }
    :: d_step { box[self].unsynced != 0 ->
            box[self].journal = box[self].journal | box[self].unsynced;
            box[self].unsynced = 0 }
    :: d_step { box[self].role == primary && inputs < INPUTS && !HAS(box[self].log, box[self].opening + 1) ->
            inputs++;
            order(self, box[self].opening + 1) }
    :: d_step { box[self].role == primary && box[self].committed < COUNT(box[self].log) ->
            advance_commit(self) }
    :: d_step { snapshots < SNAPSHOTS && (box[self].role == primary || box[self].role == backup) &&
                box[self].committed > COUNT(box[self].snapshot) ->
            snapshots++;
            find_prefix(box[self].log, box[self].committed);
            save_snapshot(self, part) }
    :: d_step { box[self].role == recoverer && UP_TO_DATE(self) && ALL_ANSWER -> rebuild(self) }
    /* Lane::place_shards */
    :: d_step { UP_TO_DATE(self) && !HAS(members | keepers, self) && (box[self].journal | box[self].snapshot) != 0 ->
            box[self].journal = 0;
            box[self].snapshot = 0 }
    /* The petition to be complete, which is void once the epoch has changed. */
    :: d_step { FOLLOWS(self) && MAY_ASK_TO_BE_COMPLETE(self) && UP_TO_DATE(self) && !HAS(complete, self) ->
            complete = complete | BIT(self);
            release_keepers();
            check_disks() }
    od
}

/* What box `to` does with the frames of box `from`. */
proctype Link(byte from; byte to) {
end:
    do
    :: d_step { HEARS(to, from) && box[from].committed > box[to].committed -> hear_commit_point(to, from) }
    :: d_step { HEARS(to, from) && box[to].matched < COUNT(box[from].log) && box[to].matched >= box[from].committed ->
            take_entry(to, from) }
    :: d_step { HEARS(to, from) && box[to].role == joiner &&
                box[from].committed > COUNT(box[from].log & (BIT(box[from].opening) - 1)) ->
            install_snapshot(to, from) }
    od
}

inline dismiss(b) {
    keepers = keepers | (members & BIT(b));
    members = members & ~BIT(b);
    complete = complete & ~BIT(b)
}

/* The host restarts and loses what was not synced. Its disk may come back empty, or as it was at the beginning. */
inline restart(b) {
    forget(b);
    box[b].unsynced = 0;
    if
    :: true
    :: bad_disks < BAD_DISKS -> bad_disks++; box[b].journal = 0; box[b].snapshot = 0
    :: bad_disks < BAD_DISKS && b < 3 -> bad_disks++; box[b].journal = FIRST_ENTRY; box[b].snapshot = 0
    fi
}

/* Adds any boxes at all: placement is no part of safety. */
inline add_joiners() {
    for (each : 0 .. BOXES - 1) {
        if
        :: !HAS(members, each) && COUNT(members) < MOST_MEMBERS -> members = members | BIT(each)
        :: HAS(members, each) || COUNT(members | ~(BIT(each + 1) - 1) & (BIT(BOXES) - 1)) >= 3
        fi
    }
}

inline choose_leader(boxes) {
    if
    :: HAS(boxes, 0) -> leader = 0
    :: HAS(boxes, 1) -> leader = 1
    :: HAS(boxes, 2) -> leader = 2
    :: HAS(boxes, 3) -> leader = 3
    fi
}

#define CANDIDATES (MAY_LEAD(0) | MAY_LEAD(1) << 1 | MAY_LEAD(2) << 2 | MAY_LEAD(3) << 3)

/* More daring than ShardPlanner: in one swap it suspects any boxes, rightly or not, and records any restarts. */
inline change_members() {
    changes++;
    for (each : 0 .. BOXES - 1) {
        if
        :: true
        :: HAS(members, each) -> dismiss(each)
        :: restart(each);
            if
            :: RESTART_DISMISSES -> dismiss(each)
            :: else
            fi
        fi
    }
    recovering = (CANDIDATES == 0 || recovering);
    if
    :: recovering ->
        keepers = keepers | members;
        choose_leader(BIT(BOXES) - 1);
        members = BIT(leader)
    :: else ->
        choose_leader(CANDIDATES);
        add_joiners()
    fi
}

inline end_recovery() {
    recovering = false;
    complete = members;
    add_joiners()
}

/* A box that holds no copy does nothing whichever map it has, so it may as well adopt each one at once. */
inline open_epoch() {
    epoch++;
    release_keepers();
    check_disks();
    for (each : 0 .. BOXES - 1) {
        if
        :: box[each].role == outsider -> adopt_map(each)
        :: else
        fi
    }
    each = 0
}

proctype Coordinator() {
    byte each;
end:
    do
    :: atomic {
            if
            :: changes < CHANGES -> change_members()
            :: box[leader].role == rebuilt && UP_TO_DATE(leader) && DURABLE(leader) == COUNT(box[leader].log) ->
                end_recovery()
            fi;
            d_step { open_epoch() } }
    od
}

/* A shard just after its birth, on boxes 0, 1 and 2. */
init {
    byte from, to;
    atomic {
        history[0] = FIRST_ENTRY;
        for (to : 0 .. 2) {
            box[to].role = (to == 0 -> primary : backup);
            box[to].epoch = epoch;
            box[to].log = FIRST_ENTRY;
            box[to].committed = 1;
            box[to].matched = (to != 0);
            box[to].journal = FIRST_ENTRY
        }
        box[0].members = members;
        box[BOXES - 1].epoch = epoch;
        for (to : 0 .. BOXES - 1) {
            run Host(to);
            for (from : 0 .. BOXES - 1) {
                if
                :: from != to -> run Link(from, to)
                :: else
                fi
            }
        }
        run Coordinator()
    }
}
