/*
 * A split in place: what the disks hold of a parent and its child, from the parent's split until the child has saved.
 * shard.pml shows that each of the two logs is committed safely. This shows that the child's log can always be replayed.
 * journal/splitting-in-place.md has the reasons for each rule.
 */

#ifndef BOXES
#define BOXES 4
#endif

#define NO_BUG 0
#define PARENT_SAVES_PAST_ITS_SPLIT 1   /* The parent takes snapshots before its release. */
#define RELEASE_ON_TWO_DISKS 2          /* The parent is released once two members of the child have saved. */
#define CHILDS_LOG_ALONE_IS_UNBROKEN 3  /* A member of the child counts although it lacks the parent's files. */
#define HALF_OF_A_TAIL_IS_GIVEN 4       /* A node gives its half away before the split is committed. */
#ifndef BUG
#define BUG NO_BUG
#endif

#define HAS(set, box) (((set) >> (box) & 1) == 1)
#define WITH(set, box) ((set) | 1 << (box))
#define WITHOUT(set, box) ((set) & ~(1 << (box)))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* A byte is a set of boxes. These are on disk. */
byte parent_before = (1 << BOXES) - 1;  /* The parent's snapshot is from before the split. */
byte has_split;                         /* The parent's log has the split that is or will be committed. */
byte has_inherit;                       /* The child's log has its Inherit, and an input after that. */
byte child_saved;                       /* The child's snapshot is from after both. */
/* These are in a node. */
byte stale_half;                        /* Of a former primary's split, which no other box has. */
bool child_runs;                        /* On some box. */

byte reported;  /* The child's primary has heard that these have saved. */
bool split_committed, released, parent_has_later_snapshot, acknowledged;
bool inputs_are_on_three_disks = true, only_the_committed_half_runs = true;
byte lost_disks;
byte b;

#define REPLAYS_PARENT (parent_before & has_split)
#define REPLAYS_CHILD (child_saved | has_inherit & REPLAYS_PARENT)
#define UNBROKEN (BUG == CHILDS_LOG_ALONE_IS_UNBROKEN -> child_saved | has_inherit : REPLAYS_CHILD)

inline check_promises() {
    /* Every disk that has been lost may have been one of the three. */
    inputs_are_on_three_disks = !acknowledged || COUNT(REPLAYS_CHILD) + lost_disks >= 3;
    assert(inputs_are_on_three_disks);
    assert(only_the_committed_half_runs)
}

inline step_of_parent() {
    if
    :: has_split = WITH(has_split, b); stale_half = WITHOUT(stale_half, b)
    :: has_split == 0 && stale_half == 0 -> stale_half = WITH(stale_half, b)
    :: COUNT(has_split) >= 3 -> split_committed = true
    :: COUNT(reported) >= (BUG == RELEASE_ON_TWO_DISKS -> 2 : 3) -> released = true
    :: split_committed && (released || BUG == PARENT_SAVES_PAST_ITS_SPLIT) -> parent_has_later_snapshot = true
    /* Its own, or one that it has fetched because it was late. */
    :: parent_has_later_snapshot -> parent_before = WITHOUT(parent_before, b)
    fi
}

inline step_of_child() {
    if
    :: split_committed -> has_inherit = WITH(has_inherit, b)
    :: HAS(has_inherit & REPLAYS_PARENT | child_saved, b) -> child_runs = true
    :: HAS(has_inherit & stale_half, b) && BUG == HALF_OF_A_TAIL_IS_GIVEN -> only_the_committed_half_runs = false
    /* Its own snapshot, or one that it has fetched as a spare or a joiner. */
    :: child_runs && COUNT(has_inherit) >= 3 -> child_saved = WITH(child_saved, b)
    :: HAS(child_saved, b) -> reported = WITH(reported, b)
    :: child_runs && COUNT(UNBROKEN) >= 3 -> acknowledged = true
    fi
}

inline crash() {
    child_runs = false;
    stale_half = WITHOUT(stale_half, b)
}

active proctype cluster() {
    do
    :: atomic {
        select (b : 0 .. BOXES - 1);
        if
        :: step_of_parent()
        :: step_of_child()
        :: crash()
        :: lost_disks < 2 ->
            lost_disks++;
            crash();
            parent_before = WITHOUT(parent_before, b);
            has_split = WITHOUT(has_split, b);
            has_inherit = WITHOUT(has_inherit, b);
            child_saved = WITHOUT(child_saved, b)
        fi;
        b = 0;
        check_promises()
    }
    od
}
