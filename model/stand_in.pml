/*
 * A design that is not built (journal/sixth-member.md). A shard has three members, of which one is slow. Any other box
 * stands in for that one from some entry on. It takes the log from there, and has no state.
 *
 * An acknowledged input must survive the loss of any two boxes that ran when it was logged. So it may count on the
 * stand-in only once the slow member has vouched, after the input was logged, that it still has the earlier entries.
 */

#define NONE 0
#define STAND_IN_COUNTS_AS_A_MEMBER 1
#define ONE_VOUCHER_SERVES_FOR_EVER 2
#ifndef BUG
#define BUG NONE
#endif

#define ENTRIES 3
#define SLOW 2
#define STAND_IN 3

byte logged;
byte held[4];
byte gap = ENTRIES;       /* The stand-in lacks the entries through this one. */
bool is_dead;             /* The slow member. Nobody can tell. */
byte logged_while_alive;
byte vouched;             /* The last entry that had been logged when the slow member last answered. */
byte acknowledged;
hidden byte has_state, has_rest, inputs_survive_two_losses;

#define COUNTS_STAND_IN(entry) (held[STAND_IN] >= (entry) && (entry) > gap && \
    (BUG == STAND_IN_COUNTS_AS_A_MEMBER || vouched >= (BUG == ONE_VOUCHER_SERVES_FOR_EVER -> gap + 1 : (entry))))
#define MAY_ACKNOWLEDGE(entry) (held[0] >= (entry) && held[1] >= (entry) && \
    (held[SLOW] >= (entry) || COUNTS_STAND_IN(entry)))

/* The worst two losses are the prompt members. */
inline check() {
    has_state = acknowledged <= logged_while_alive;
    has_rest = held[SLOW] >= acknowledged || (held[SLOW] >= gap && held[STAND_IN] >= acknowledged);
    inputs_survive_two_losses = has_state && has_rest;
    assert(inputs_survive_two_losses)
}

active proctype shard() {
    do
    :: d_step { logged < ENTRIES -> logged++; logged_while_alive = (is_dead -> logged_while_alive : logged) }
    :: d_step { held[0] < logged -> held[0]++ }
    :: d_step { held[1] < logged -> held[1]++ }
    :: d_step { !is_dead && held[SLOW] < logged -> held[SLOW]++ }
    :: d_step { gap == ENTRIES && held[STAND_IN] == 0 -> gap = held[SLOW]; held[STAND_IN] = gap }
    :: d_step { gap < ENTRIES && held[STAND_IN] < logged -> held[STAND_IN]++ }
    :: d_step { !is_dead -> vouched = logged }
    :: is_dead = true
    :: d_step { MAY_ACKNOWLEDGE(acknowledged + 1) -> acknowledged++; check() }
    od
}
