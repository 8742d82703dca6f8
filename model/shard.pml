/*
 * One shard under "commit on any three members": its log, claims, restarts and line-ups. journal/model.md says what is
 * left out, and what was found.
 *
 * There are no timers and no queues. A box may take any part of any term's log at any time that its promises allow, and
 * may act on any map that it could still hold, so loss, delay, pauses and partitions are all among the interleavings.
 * Nothing executes here, so a spare is a member like any other. Any member may save a snapshot that another has taken.
 */

#include "state.pml"
#include "planted_bugs.pml"
#include "log.pml"
#include "election.pml"
#include "map.pml"
#include "promises.pml"
#include "symmetry.pml"

/* Each of these may choose what the step then cannot use. That step changes nothing. */
inline choose_term() {
    do
    :: n + 1 < (epoch + 1) * ROUNDS -> n++
    :: FOLLOWS(n) || n + 1 == (epoch + 1) * ROUNDS -> break
    od;
    skip
}

inline choose_entry(among) {
    do
    :: (among) >> e > 1 -> e++
    :: HAS(among, e) || (among) == 0 -> break
    od;
    skip
}

inline choose_slow() {
    if
    :: slow_syncs < SLOW_SYNCS -> slow = true
    :: true
    fi
}

inline choose_input() {
    if
    :: true
    :: inputs < INPUTS -> n = 1
    fi
}

inline step_of_log() {
    if
    :: choose_term();
        if
        :: FOLLOWS(n) ->
            choose_entry(log_of[n]);
            if
            :: IS_NEWS -> choose_slow(); d_step { take() }
            :: d_step { MAY_SKIP -> skip_gap() }
            :: else
            fi
        :: else
        fi
    :: d_step { box[b].unsynced != 0 -> sync() }
    :: committed != 0 && (!IS_UNBROKEN(b) || snapshots < SNAPSHOTS) ->
        choose_entry(committed);
        d_step { WHEN(MAY_SNAPSHOT) install() END }
    fi
}

inline step_of_claim() {
    if
    :: claims < CLAIMS && (claim[c].term == 0 || OPEN_CLAIMS == 1) && (c == 0 || claim[0].term != 0) ->
        choose(n, BELOW(epoch + 1));
        if
        :: d_step { WHEN(MAY_CLAIM) end_claim(c); open_claim() END }
        :: d_step { MAY_CLAIM && MAY_RENEW -> end_claim(c); open_renewal() }
        fi
    :: d_step { MAY_PROMISE -> promise() }
    :: HAS_ANSWERS ->
        if
        :: choose_input(); d_step { win_with_own_log() }
        :: d_step { claim[c].renews == 0 || PLANTED(RENEWAL_SPLICES) -> splice() }
        :: choose(n, claim[c].voters); choose_slow(); d_step { WHEN(MAY_CATCH_UP) extend_to(claim[c].reach[n]) END }
        fi
    :: MAY_ADOPT -> choose_input(); choose_slow(); d_step { adopt() }
    :: else
    fi
}

inline step_of_map() {
    if
    :: changes < CHANGES ->
        choose(n, BELOW(b + 1));
        d_step { WHEN(MAY_CHANGE_TO(OTHERS)) changes++; open_epoch(OTHERS) END }
    :: d_step { b == 0 && MAY_CHANGE_TO(BELOW(BOXES)) -> changes++; open_epoch(BELOW(BOXES)) }
    :: d_step { b == 0 && MAY_SETTLE -> settle() }
    :: d_step { MAY_RESTART -> restart() }
    :: MAY_RESTART && bad_disks < BAD_DISKS ->
        choose_entry(box[b].journal | box[b].snapshot);
        if
        :: d_step { WHEN(MAY_SPOIL) spoil_disk(); restart() END }
        :: d_step { holes < HOLES && MAY_SPOIL -> damage_disk(); restart() }
        fi
    :: changes > 0 -> choose(n, BELOW(epoch + 1)); d_step { WHEN(MAY_ERASE) erase() END }
    :: else
    fi
}

/* The first term has been won, with an empty log. No box has any of it yet. */
active proctype shard() {
    atomic {
        choose_input();
        d_step {
            members[0] = BELOW(MEMBERS);
            rounds[0] = 1;
            inputs = n;
            log_of[0] = BELOW(n + 1);
            n = 0
        }
    };
    do
    :: d_step { check_promises() }
    :: atomic {
        choose(b, BELOW(BOXES));
        if
        :: step_of_log()
        :: choose(c, BELOW(OPEN_CLAIMS)); step_of_claim()
        :: step_of_map()
        fi;
        d_step { sort_boxes(); b = 0; c = 0; e = 0; n = 0; slow = false }
    }
    od
}
