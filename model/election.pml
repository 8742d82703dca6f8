/* How claim `c` is opened, answered and won: src/replication/election. */

#define CLAIM_EPOCH EPOCH_OF(claim[c].term)
#define IS_CLAIMANT HAS(claim[c].claimant, b)
#define HAS_ANSWERS (IS_CLAIMANT && claim[c].voters != 0)

/* Replica::reach */
#define REACH(x) (PLANTED(REACH_LEAVES_OUT_UNSYNCED) -> (box[x].log & ~box[x].unsynced) : \
                  MAX(box[x].log, box[x].beyond))

/* Membership::start_claim, on a map of epoch `n`, which need not be the latest. */
#define NEXT_TERM (n * ROUNDS + rounds[n])
#define MAY_CLAIM (n <= epoch && rounds[n] < ROUNDS && HAS(members[n], b) && PROMISE_TO(NEXT_TERM) > box[b].fence)
inline open_claim() {
    claims++;
    FOR(i, 0, OPEN_CLAIMS) WHEN(HAS(claim[i].claimant, b)) end_claim(i) END NEXT(i);
    claim[c].term = NEXT_TERM;
    claim[c].claimant = BIT(b);
    rounds[n]++
}

/* Only a term's primary renews it. Here any follower may, if it has all that the term ever logs by the time it wins. */
#define LOG_UNDER(a_fence) log_of[(a_fence) / 2]
#define MAY_RENEW (renewals < RENEWALS && box[b].fence % 2 == 1 && LOG_UNDER(box[b].fence) != 0)
#define HAS_ALL_IT_RENEWS (claim[c].renews == 0 || WITHIN(LOG_UNDER(claim[c].renews), box[b].log) || \
                           PLANTED(ANY_FOLLOWER_RENEWS))
inline open_renewal() {
    open_claim();
    renewals++;
    claim[c].renews = box[b].fence
}

/* Membership::on(Claim) */
#define MAY_PROMISE (claim[c].term != 0 && !HAS(claim[c].claimant, b) && !HAS(claim[c].voters, b) && \
                     claim[c].spliced == 0 && PROMISE_TO(claim[c].term) >= box[b].fence && \
                     REACH(b) < BIT(BEGIN(claim[c].term)))
inline promise() {
    find_listed(settled[CLAIM_EPOCH], CLAIM_EPOCH);
    WHEN(HAS(listed, b))
        WHEN(!PLANTED(PROMISE_FENCES_NOTHING)) raise_fence(PROMISE_TO(claim[c].term), claim[c].renews) END;
        claim[c].voters = claim[c].voters | BIT(b);
        claim[c].first_epoch[b] = box[b].first_epoch;
        claim[c].reach[b] = REACH(b)
    END
}

/* Claim::on(Promise): it takes the entries that voter `n` sent along, with no promise to their term. */
#define MAY_CATCH_UP (HAS(claim[c].voters, n) && claim[c].reach[n] != box[b].log && \
                      WITHIN(box[b].log, claim[c].reach[n]))

/* Sets `from` to the first epoch that a claimant must ask about. Its last entry's primary asked about the rest. */
inline find_first_asked(claimant_) {
    find_epoch(box[claimant_].log);
    from = (IS_UNBROKEN(claimant_) || PLANTED(BROKEN_LOG_SKIPS_LINE_UPS) -> result : 0)
}

/*
 * quorum_of and has_heard_all, for the claimant and the voters in `counted`: set `is_quorum` and `is_all`. Those in
 * `further` count as bad disks. No other bad disk is noticed here.
 */
inline find_quorum() {
    counted = counted | BIT(b);
    find_first_asked(b);
    WHEN(PLANTED(OWN_LINE_UP_IS_SKIPPED) && from < CLAIM_EPOCH) from++ END;
    WHEN(PLANTED(ONLY_THE_LAST_LINE_UP_IS_ASKED)) from = CLAIM_EPOCH END;
    is_quorum = true;
    is_all = true;
    since = MAX(from, settled[CLAIM_EPOCH]);
    FOR(j, since, CLAIM_EPOCH + 1)
        WHEN(members[j] != members[since]) since = j END;
        vouching = 0;
        FOR(k, 0, BOXES)
            found = (k == b -> box[b].first_epoch : claim[c].first_epoch[k]);
            WHEN(HAS(counted & ~further & members[j], k) && (found <= since || PLANTED(RESTARTED_BOX_VOUCHES)))
                vouching++
            END
        NEXT(k);
        is_all = is_all && WITHIN(members[j], counted);
        WHEN(!WITHIN(members[j], counted) || BOXES_IN(members[j] & further) >= 3)
            is_quorum = is_quorum && vouching + (PLANTED(ONE_VOUCHER_DOES) -> 3 : 2) >=
                        (PLANTED(TWO_VOUCHERS_OF_FIVE_DO) -> 4 :
                         (PLANTED(THREE_VOUCHERS_OF_SIX_DO) -> 5 : BOXES_IN(members[j])))
        END
    NEXT(j);
    WHEN(PLANTED(ANY_TWO_ANSWERS_DO)) is_quorum = BOXES_IN(counted) >= 2 END
}

/* Membership::advance_claim. The term logs an input after its Begin if `n` says so. */
inline win() {
    found = claim[c].term;
    end_claim(c);
    WHEN(!PLANTED(CLAIMANT_NEVER_FENCES_ITSELF)) box[b].fence = PROMISE_TO(found); box[b].renewed = 0 END;
    box[b].owed = 0;
    inputs = inputs + n;
    WHEN(EPOCH_OF(found) == epoch && restarts < RESTARTS) box[b].has_led = true END;
    log_of[found] = box[b].log | BIT(BEGIN(found)) | (n << (BEGIN(found) + 1))
}

/* Once a later term has settled, the map asks for fewer promises, and those given before it no longer show enough. */
#define REACHES_LED(a_log) ((a_log) >= led[CLAIM_EPOCH] || PLANTED(CLAIM_IGNORES_THE_SETTLED_TERM))

/* Claim::wins_with_own_log */
inline win_with_own_log() {
    counted = 0;
    FOR(k, 0, BOXES)
        WHEN(claim[c].reach[k] <= box[b].log || PLANTED(FURTHER_PROMISES_COUNT)) counted = counted | BIT(k) END
    NEXT(k);
    counted = counted & claim[c].voters;
    further = 0;
    find_quorum();
    WHEN(is_quorum && IS_UNBROKEN(b) && REACH(b) <= box[b].log && REACHES_LED(box[b].log) &&
         box[b].log < BIT(BEGIN(claim[c].term)) && HAS_ALL_IT_RENEWS)
        win()
    END
}

/* has_no_commit_beyond: sets `is_whole` if the log in `result` may leave out what lies beyond a hole. */
inline judge_hole() {
    entries = result;
    further = (REACH(b) > entries -> BIT(b) : 0);
    FOR(k, 0, BOXES) WHEN(claim[c].reach[k] > entries) further = further | BIT(k) END NEXT(k);
    find_quorum();
    is_whole = is_quorum;
    claim[c].is_further = is_whole && HAS(further, b);
    result = entries
}

/* Claim::splice_from_disks, up to the moment when the disks are read. A voter may have restarted since it promised. */
inline splice() {
    counted = claim[c].voters;
    further = 0;
    find_quorum();
    WHEN(is_quorum)
        entries = 0;
        start = 0;
        promised = 0;
        FOR(k, 0, BOXES)
            WHEN(HAS(counted, k))
                entries = entries | box[k].journal | (PLANTED(REACH_LEAVES_OUT_UNSYNCED) -> 0 : box[k].unsynced);
                start = MAX(start, box[k].snapshot);
                promised = MAX(promised, claim[c].reach[k])
            END
        NEXT(k);
        find_chain(entries, start);
        if
        :: furthest >= BIT(BEGIN(claim[c].term))
        :: else ->
            WHEN(PLANTED(SPLICE_FORGETS_PROMISED_REACH)) promised = 0 END;
            is_whole = true;
            WHEN(result < furthest && furthest >= promised) judge_hole() END;
            check_not_lost(is_all && CLAIM_EPOCH == epoch,
                           !is_whole || (holes == 0 && result < furthest) ||
                           (PLANTED(LOST_IF_SHORT_OF_A_PROMISE) && result < promised));
            WHEN(is_whole && furthest >= promised)
                WHEN(PLANTED(SPLICE_BY_INDEX_ALONE)) prefer_the_longest() END;
                forget_votes(c);
                claim[c].spliced = result | BIT(BEGIN(claim[c].term));
                claim[c].spliced_from = start
            END
        fi
    END
}

inline prefer_the_longest() {
    FOR(j, 0, ENTRIES)
        WHEN(HAS(entries, j))
            find_length(result);
            counted = count;
            find_length(LOG_TO(j));
            WHEN(count > counted) result = LOG_TO(j) END
        END
    NEXT(j)
}

/* Replica::adopt. Since the disks were read, the claimant may have taken more entries, or saved a snapshot. */
#define SPLICED (claim[c].spliced & BELOW(BEGIN(claim[c].term)))
#define MAY_ADOPT (IS_CLAIMANT && claim[c].spliced != 0 && REACHES_LED(SPLICED) && \
                   (SPLICED >= REACH(b) || claim[c].is_further || PLANTED(SPLICE_FORGETS_OWN_LATER_ENTRIES)) && \
                   (claim[c].spliced_from >= box[b].snapshot || PLANTED(SPLICE_REPLACES_A_LATER_SNAPSHOT)))
inline adopt() {
    start = claim[c].spliced_from;
    entries = SPLICED;
    box[b].owed = 0;
    box[b].beyond = (claim[c].is_further && REACH(b) > entries -> REACH(b) : 0);
    box[b].log = start;
    save_snapshot(start);
    extend_to(entries);
    win()
}
