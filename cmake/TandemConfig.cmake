# find_package(Tandem) provides tandem_add_module, tandem_add_static_module, Tandem::client and Tandem::test_kit.

# None of these is required: building a module needs none. CMake names one that is missing once a target links it.
find_package(Threads QUIET)
find_package(Boost 1.81 QUIET COMPONENTS json url)
find_package(OpenSSL QUIET)
find_package(fmt QUIET)
find_package(spdlog QUIET)
find_package(tomlplusplus QUIET)

include(${CMAKE_CURRENT_LIST_DIR}/TandemTargets.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/TandemModule.cmake)
