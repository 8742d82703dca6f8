add_library(tandem_trials STATIC cell.cpp dials.cpp fleet.cpp historian.cpp history.cpp markers.cpp
            nemesis.cpp trial.cpp workload.cpp)
target_include_directories(tandem_trials PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_property(SOURCE markers.cpp PROPERTY COMPILE_DEFINITIONS TANDEM_SOURCES="${PROJECT_SOURCE_DIR}")
target_link_libraries(tandem_trials PUBLIC tandem_sim)

add_executable(tandem-simulate main.cpp)
target_link_libraries(tandem-simulate PRIVATE tandem_planted tandem_trials)
tandem_only_plain(tandem-simulate)

tandem_test(simulation tandem_trials)
target_sources(simulation_test PRIVATE story.cpp)
tandem_give_strings(simulation_test DESKS="$<TARGET_FILE:desks1>")
add_dependencies(simulation_test desks1)

# The sanitizers see every story once, which is enough for them.
if(TANDEM_SANITIZE)
    return()
endif()

# So that no story passes on its own seed alone. The large ones, and those that draw many seeds themselves, are left out.
foreach(seed 1 2)
    foreach(part RANGE 3)
        add_test(NAME simulation.StoriesOnSeed${seed}.Part${part}
                 COMMAND simulation_test --gtest_random_seed=${seed}
                         --gtest_filter=-KnownBug*:Fixed/*:Simulator.*:Shapes.*:AHundred/*:OneProcess.*:*WhoeverDies)
        set_tests_properties(simulation.StoriesOnSeed${seed}.Part${part} PROPERTIES TIMEOUT 900
                             ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${part}")
    endforeach()
endforeach()
