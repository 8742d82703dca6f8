/*
 * No rule looks at a box's number, so the boxes are sorted after each step, and states that differ only in the boxes'
 * numbers are searched once. Any order is sound. `-DSORTED=0` keeps the numbers, which makes a counterexample readable.
 */

#ifndef SORTED
#define SORTED 1
#endif

hidden int key[BOXES], spare;

#define MIX(value) key[k] = (key[k] * 61 + (value)) & 16777215
#define SWAP(x, y) spare = x; x = y; y = spare
#define SWAP_FIELD(field) SWAP(box[k].field, box[k - 1].field)
#define SWAP_BITS(set) set = set ^ ((HAS(set, k) ^ HAS(set, k - 1)) * (3 << (k - 1)))

inline find_key() {
    key[k] = box[k].log;
    MIX(box[k].journal); MIX(box[k].snapshot); MIX(box[k].unsynced); MIX(box[k].base); MIX(box[k].beyond);
    MIX(box[k].owed); MIX(box[k].fence); MIX(box[k].renewed); MIX(box[k].first_epoch); MIX(box[k].has_led);
    MIX(box[k].held); MIX(box[k].held_unbroken);
    FOR(j, 0, epoch + 1) MIX(HAS(members[j], k)) NEXT(j);
    FOR(j, 0, OPEN_CLAIMS) MIX(claim[j].reach[k] * 4 + HAS(claim[j].voters, k) * 2 + HAS(claim[j].claimant, k)) NEXT(j)
}

/* Boxes `k` and `k - 1` trade numbers. */
inline swap_boxes() {
    SWAP(key[k], key[k - 1]);
    SWAP_FIELD(log); SWAP_FIELD(journal); SWAP_FIELD(snapshot); SWAP_FIELD(unsynced); SWAP_FIELD(base);
    SWAP_FIELD(beyond); SWAP_FIELD(owed); SWAP_FIELD(fence); SWAP_FIELD(first_epoch); SWAP_FIELD(has_led);
    SWAP_FIELD(renewed); SWAP_FIELD(held); SWAP_FIELD(held_unbroken);
    FOR(j, 0, epoch + 1) SWAP_BITS(members[j]) NEXT(j);
    FOR(j, 0, OPEN_CLAIMS)
        SWAP_BITS(claim[j].claimant);
        SWAP_BITS(claim[j].voters);
        SWAP(claim[j].reach[k], claim[j].reach[k - 1]);
        SWAP(claim[j].first_epoch[k], claim[j].first_epoch[k - 1])
    NEXT(j)
}

inline sort_boxes() {
    FOR(i, 0, SORTED * BOXES)
        k = i;
        find_key();
        do
        :: k > 0 && key[k] < key[k - 1] -> swap_boxes(); k--
        :: else -> break
        od
    NEXT(i)
}
