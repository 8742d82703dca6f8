tandem_add_module(walk walk.cpp)
tandem_add_module(walk_again walk.cpp)
target_compile_definitions(walk_again PRIVATE WALK_AGAIN)
add_executable(walk_client walk_client.cpp)
target_link_libraries(walk_client PRIVATE tandem_client fmt::fmt)
set_target_properties(walk_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
tandem_shim(false_clock)
tandem_shim(false_disk)
tandem_shim(roomy_disk)
add_custom_target(faults DEPENDS tandem walk walk_again walk_client false_clock false_disk)

find_package(Python3 3.11 REQUIRED)
add_test(NAME faults.checker COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/checker_test.py)
add_test(NAME faults.guild_rules COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/guild_rules_test.py)

# The bound on pauses is promised only with processors to spare, and sanitized boxes need several times as many.
set(processors 4)
if(TANDEM_SANITIZE)
    set(processors 8)
endif()

function(add_named_scenario name scenario)
    add_test(NAME faults.${name} COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py play ${scenario}
                                         --build ${PROJECT_BINARY_DIR} --seed 1 ${ARGN})
    set_tests_properties(faults.${name} PROPERTIES ${TANDEM_CLUSTER_TEST} PROCESSORS ${processors})
endfunction()

function(add_scenario scenario)
    add_named_scenario(${scenario} ${scenario} ${ARGN})
endfunction()

# The short set. `run.py play --help` lists the longer scenarios too.
foreach(scenario crashes pauses partitions bad_disks blackouts recover clocks first_message heal_then_two drain_then_two
                 bad_boots three_boxes one_spare lagging_member live_copies throws guild_faults clock_glitch)
    add_scenario(${scenario})
endforeach()

# These take minutes each, so they run only in the plain build.
if(NOT TANDEM_SANITIZE)
    add_scenario(interrupted_splits)
    add_named_scenario(cold_guild_faults guild_faults --backups --cold)
    # Each of these seeds once broke the bound on pauses.
    add_named_scenario(two_sick.seed2 two_sick --seed 2)
    add_named_scenario(two_sick.seed302 two_sick --seed 302 --spares 1)
    set(processors 6)
    add_scenario(three_sites)
    add_scenario(erasing)
    add_scenario(overload)
    add_scenario(growing)
    if(EXISTS ${PROJECT_SOURCE_DIR}/.git)
        file(STRINGS ../upgrade/previous commit LIMIT_COUNT 1)
        add_scenario(upgrading --previous ${PROJECT_SOURCE_DIR}/build-previous/${commit}/tandem)
        set_tests_properties(faults.upgrading PROPERTIES FIXTURES_REQUIRED previous)
    else()
        add_scenario(upgrading)
    endif()
endif()
