add_library(tandem_trials STATIC cell.cpp history.cpp nemesis.cpp trial.cpp workload.cpp)
target_include_directories(tandem_trials PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tandem_trials PUBLIC tandem_sim)

add_executable(tandem-simulate main.cpp rare_report.cpp)
target_compile_definitions(tandem-simulate PRIVATE TANDEM_SOURCES="${PROJECT_SOURCE_DIR}/src")
target_link_libraries(tandem-simulate PRIVATE tandem_trials)

tandem_test(simulation tandem_trials)
