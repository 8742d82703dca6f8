# The model runs none of Tandem's code, so the sanitizers have nothing to add.
if(TANDEM_SANITIZE)
    return()
endif()

# Spin exits with 0 whatever it finds, so its report decides. The remaining arguments are bounds from model/state.pml.
function(spin_test name verdict)
    list(TRANSFORM ARGN PREPEND -D)
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
    add_test(NAME model.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}
             COMMAND spin ${ARGN} -run -O1 -DSAFETY -DNOREDUCE -DNOBOUNDCHECK -n -w22
                     ${PROJECT_SOURCE_DIR}/model/${model}.pml)
    set_tests_properties(model.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${verdict} TIMEOUT 900)
endfunction()

function(holds name)
    spin_test(holds.${name} "errors: 0" ${ARGN})
    set_tests_properties(model.holds.${name} PROPERTIES FAIL_REGULAR_EXPRESSION "not completed|too small|out of memory")
endfunction()

function(catches bug broken_promise)
    string(TOLOWER ${bug} name)
    spin_test(catches.${name} "pan:1: assertion violated ${broken_promise}" BUG=${bug} ${ARGN})
endfunction()

set(model shard)
set(two_claims CLAIMS=2 ROUNDS=3)
set(two_epochs EPOCHS=2 ROUNDS=1)
set(three_epochs EPOCHS=3 ROUNDS=1)

holds(rival_claims ${two_claims} OPEN_CLAIMS=2 INPUTS=1)
holds(two_claims_and_a_gap ${two_claims} INPUTS=1 SKIPS=1)
holds(rival_claims_and_a_restart CLAIMS=2 OPEN_CLAIMS=2 EPOCHS=2 RESTARTS=1 BAD_DISKS=1)
holds(a_blackout_with_two_bad_disks ${two_epochs} RESTARTS=4 BAD_DISKS=2 INPUTS=1 SKIPS=1)
holds(snapshots_and_slow_syncs ${two_epochs} INPUTS=1 SLOW_SYNCS=1 SKIPS=1 SNAPSHOTS=1 RESTARTS=1)
holds(a_change_and_a_restart ${two_epochs} CHANGES=1 RESTARTS=1 BAD_DISKS=1 SLOW_SYNCS=1 SKIPS=1 INPUTS=1)
holds(two_changes ${three_epochs} CLAIMS=2 CHANGES=2 SKIPS=1)
holds(five_boxes ${two_epochs} BOXES=5 CHANGES=1 RESTARTS=2 BAD_DISKS=2)
holds(no_spare ${three_epochs} MEMBERS=3 CHANGES=1 SKIPS=1 RESTARTS=2 BAD_DISKS=2)

set(contradicted no_commit_is_contradicted)
set(too_few_copies commits_are_on_three_disks)

catches(COMMIT_ON_TWO_DISKS ${too_few_copies})
catches(ACK_BEFORE_SYNC ${too_few_copies} SLOW_SYNCS=1)
catches(OLDER_ENTRIES_COMMIT_ALONE ${contradicted} ${two_claims})
catches(CONFLICT_TRUNCATES_THE_DISK ${too_few_copies} CLAIMS=2 EPOCHS=2 INPUTS=1 SKIPS=1 RESTARTS=1)
catches(CONFLICT_OVERWRITES_ONE_SLOT logs_are_chains INPUTS=1)
catches(SKIP_PAST_THE_COMMIT_POINT "(${too_few_copies}|shard_is_not_lost)" INPUTS=1 SKIPS=1)
catches(GAP_COUNTS_AS_UNBROKEN saved_inputs_are_unbroken_on_three_disks INPUTS=1 SKIPS=1)
catches(SNAPSHOT_CLEARS_THE_LOG ${too_few_copies} INPUTS=1 SKIPS=1)

catches(PROMISE_FENCES_NOTHING ${contradicted})
catches(CLAIMANT_NEVER_FENCES_ITSELF ${contradicted})
catches(REACH_LEAVES_OUT_UNSYNCED ${contradicted} SLOW_SYNCS=1)
catches(REACH_STOPS_AT_A_HOLE ${contradicted} ${two_epochs} INPUTS=1 SKIPS=1 RESTARTS=3 BAD_DISKS=2)

catches(ANY_TWO_ANSWERS_DO ${contradicted} ${two_epochs} RESTARTS=1 BAD_DISKS=1)
catches(ONE_VOUCHER_DOES ${contradicted})
catches(RESTARTED_BOX_VOUCHES ${contradicted} ${two_epochs} RESTARTS=1 BAD_DISKS=1)
catches(ONLY_THE_LAST_LINE_UP_IS_ASKED ${contradicted} ${two_epochs} CHANGES=1)
catches(OWN_LINE_UP_IS_SKIPPED ${contradicted} ${two_epochs} CHANGES=1)
catches(BROKEN_LOG_SKIPS_LINE_UPS shard_is_not_lost ${three_epochs} MEMBERS=3 CHANGES=1 SKIPS=1 RESTARTS=2 BAD_DISKS=2)
catches(FURTHER_PROMISES_COUNT ${contradicted})

catches(SPLICE_BY_INDEX_ALONE ${contradicted} ${two_claims} INPUTS=1)
catches(SPLICE_FORGETS_PROMISED_REACH ${contradicted} ${two_epochs} CHANGES=1 RESTARTS=1 BAD_DISKS=1)
catches(SPLICE_FORGETS_OWN_LATER_ENTRIES ${contradicted})
catches(SPLICE_REPLACES_A_LATER_SNAPSHOT ${too_few_copies} SNAPSHOTS=1 SLOW_SYNCS=1)
catches(LOST_IF_SHORT_OF_A_PROMISE shard_is_not_lost ${two_epochs} CHANGES=1 RESTARTS=1 SLOW_SYNCS=1)

catches(RESTART_KEEPS_THE_EPOCH "(one_primary_for_each_term|${contradicted})" RESTARTS=1)
catches(RESTART_REFUSES_TOO_LITTLE ${contradicted} EPOCHS=2 RESTARTS=1)
catches(SETTLE_ON_COMMIT ${too_few_copies} ${two_epochs} CHANGES=1 SKIPS=1)
catches(LATE_SETTLE_KEEPS_ONLY_THE_NEWEST ${too_few_copies} ${three_epochs} CHANGES=2)
catches(ERASE_ON_A_STALE_MAP ${too_few_copies} ${three_epochs} CLAIMS=2 CHANGES=2)
catches(ERASE_ONCE_DROPPED ${too_few_copies} ${two_epochs} CHANGES=1)
catches(CLAIM_IGNORES_THE_SETTLED_TERM ${contradicted} CLAIMS=2 OPEN_CLAIMS=2 EPOCHS=2 RESTARTS=1 BAD_DISKS=1)

set(model journal_end)

holds(torn_and_damaged_last_writes)
catches(MARK_TRAILS_ALONE nothing_is_lost_in_silence)
catches(DOUBT_RAISES_NO_ALERT nothing_is_lost_in_silence)
catches(TORN_COUNTS_AS_SOUND a_loss_stops_the_shard)
catches(FLIP_PASSES_FOR_TORN a_loss_stops_the_shard)
catches(TORN_COUNTS_AS_BAD a_blackout_resumes)
