# The model runs none of Tandem's code, so the sanitizers have nothing to add.
if(TANDEM_SANITIZE)
    return()
endif()

# Spin exits with 0 whatever it finds, so its report decides.
function(spin_test name verdict)
    list(TRANSFORM ARGN PREPEND -D)
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
    add_test(NAME model.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}
             COMMAND spin ${ARGN} -run -O1 -DSAFETY -DNOREDUCE -n -w24 ${PROJECT_SOURCE_DIR}/model/shard.pml)
    set_tests_properties(model.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${verdict} TIMEOUT 900)
endfunction()

function(holds name)
    spin_test(holds.${name} "errors: 0" ${ARGN})
    set_tests_properties(model.holds.${name} PROPERTIES FAIL_REGULAR_EXPRESSION "not completed|too small|out of memory")
endfunction()

function(catches bug)
    string(TOLOWER ${bug} name)
    spin_test(catches.${name} "pan:1: assertion violated" ${bug} ${ARGN})
endfunction()

holds(two_changes_and_an_input CHANGES=2)
holds(two_changes_with_bad_disks CHANGES=2 INPUTS=0 SNAPSHOTS=1)
holds(two_changes_with_a_spare_box CHANGES=2 BOXES=4 INPUTS=0)
holds(three_changes CHANGES=3 INPUTS=0 BAD_DISKS=0)
holds(one_change_with_everything CHANGES=1 BOXES=4 MOST_MEMBERS=4 SNAPSHOTS=1)

# Each within the bounds of one of the runs above.
catches(OUTPUT_ONE_ENTRY_EARLY CHANGES=1)
catches(CONFIRMATION_BEFORE_COMMIT CHANGES=1)
catches(COMMIT_ON_TWO_OF_THREE CHANGES=1)
catches(NO_EPOCH_CHECK CHANGES=1)
catches(NO_SYNC CHANGES=1)
catches(JOINER_PROMOTED CHANGES=2 INPUTS=0)
catches(RESTARTED_COPY_STAYS_COMPLETE CHANGES=1)
catches(COMPLETE_WITHOUT_SNAPSHOT CHANGES=1)
catches(OLDER_ENTRIES_COMMIT_ALONE CHANGES=2 BAD_DISKS=0)
catches(KEEPERS_LEAVE_EARLY CHANGES=2 BOXES=4 INPUTS=0)
catches(RECOVERY_SKIPS_A_DISK CHANGES=1)
catches(RECOVERY_SHIPS_NOTHING CHANGES=2)
