add_library(tandem_trials STATIC cell.cpp fleet.cpp history.cpp markers.cpp nemesis.cpp trial.cpp workload.cpp)
target_include_directories(tandem_trials PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_property(SOURCE markers.cpp PROPERTY COMPILE_DEFINITIONS TANDEM_SOURCES="${PROJECT_SOURCE_DIR}/src")
target_link_libraries(tandem_trials PUBLIC tandem_sim)

add_executable(tandem-simulate main.cpp)
target_link_libraries(tandem-simulate PRIVATE tandem_planted tandem_trials)

tandem_test(simulation tandem_trials)
target_sources(simulation_test PRIVATE story.cpp)
set_property(SOURCE seeds_test.cpp PROPERTY COMPILE_DEFINITIONS FIXED_SEEDS=${TANDEM_FIXED_SEEDS})
