/* What must hold. The assertions in shard.pml add only the invariants that the code itself checks or relies on. */

/* Nothing that the world has seen is ever contradicted. */
inline reveal(p) {
    find_prefix(box[p].log, point);
    assert(COVERS(part, revealed) || COVERS(revealed, part));
    revealed = revealed | part
}

inline check_disks() {
    /* Each complete member's disk alone can rebuild all that was revealed, so any two of three may be lost. */
    for (point : 0 .. BOXES - 1) {
        find_reach(BIT(point));
        assert(!HAS(complete, point) || COVERS(reach, revealed))
    }
    /* If every box restarted now, recovery would meet no hole, and its log would have all that was revealed. */
    find_reach(members | keepers);
    find_last(part);
    assert(HAS(reach, last) && COVERS(history[last], revealed))
}

/* Whoever takes over, by promotion or from disk, has all that was revealed. */
inline check_successor(b) {
    assert(COVERS(box[b].log, revealed))
}
