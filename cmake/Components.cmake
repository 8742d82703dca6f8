function(tandem_add_folders)
    foreach(pattern IN LISTS ARGN)
        file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${pattern}/CMakeLists.txt)
        foreach(list IN LISTS lists)
            cmake_path(GET list PARENT_PATH folder)
            add_subdirectory(${folder})
        endforeach()
    endforeach()
endfunction()

# tandem_library(NAME DEPENDENCY...): the static library tandem_NAME, from the sources in this folder and in those of its
# subfolders that are not components themselves.
function(tandem_library name)
    file(GLOB sources CONFIGURE_DEPENDS *.cpp */*.cpp)
    file(GLOB components CONFIGURE_DEPENDS */CMakeLists.txt)
    foreach(component IN LISTS components)
        cmake_path(GET component PARENT_PATH folder)
        file(GLOB theirs ${folder}/*.cpp)
        list(REMOVE_ITEM sources ${theirs})
    endforeach()
    list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
    tandem_group_sources(sources)
    add_library(tandem_${name} STATIC ${sources})
    target_include_directories(tandem_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
    target_link_libraries(tandem_${name} PUBLIC ${ARGN})
endfunction()

# The label lets `make test` run these apart from the others. Each must also say how many PROCESSORS it needs.
set(TANDEM_CLUSTER_TEST LABELS cluster TIMEOUT 900)

# tandem_missing_tests(NAME REASON): a test that fails, in place of those that this build cannot have.
function(tandem_missing_tests name reason)
    add_test(NAME ${name} COMMAND sh -c "echo '${reason}'; false")
endfunction()

# tandem_test(NAME DEPENDENCY... [OPTION VALUE]...): the GoogleTest program NAME_test, from this folder's *_test.cpp
# files. The sanitized build leaves out the suites of open bugs, whose names begin with KnownBug.
# The options are for programs that start clusters:
#   CORES N       The cores that a case has to itself, 2 by default. Under sanitizers it gets two more.
#                 A cluster takes a starved box for a dead one, so give at least twice what `make test` says it uses.
#   UNITS FILTER  These cases start no cluster.
#   HEAVY FILTER  These churn through memory or the disk, which all clusters share, so a build runs one at a time.
#   ALONE FILTER  These need the whole machine.
#   TOGETHER SUITE...  The cases of each of these suites are one test, since they share something that is slow to start.
# In any program, TIMED FILTER names cases that have a limit on time, and so run with the clusters, on a quiet machine.
function(tandem_test name)
    cmake_parse_arguments(PARSE_ARGV 1 test "" "CORES;UNITS;HEAVY;ALONE;TIMED" "TOGETHER")
    file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
    tandem_group_sources(sources)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${test_UNPARSED_ARGUMENTS})

    set(properties TIMEOUT 900)
    if(tandem_test_cluster IN_LIST test_UNPARSED_ARGUMENTS)
        if(NOT test_UNITS AND NOT TANDEM_CLUSTER_PROGRAMS)
            # Of this folder's modules and libraries, only those that another folder depends on are then built.
            set_property(DIRECTORY PROPERTY EXCLUDE_FROM_ALL ON)
            return()
        endif()
        if(NOT test_CORES)
            set(test_CORES 2)
        endif()
        if(TANDEM_SANITIZE)
            math(EXPR test_CORES "${test_CORES} + 2")
        endif()
        set(properties ${TANDEM_CLUSTER_TEST} PROCESSORS ${test_CORES})
    endif()
    set(discovery TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
    set(together)
    foreach(suite IN LISTS test_TOGETHER)
        add_test(NAME ${name}.${suite} COMMAND ${name}_test --gtest_filter=${suite}.*)
        set_tests_properties(${name}.${suite} PROPERTIES ${properties})
        string(APPEND together ${suite}.*:)
    endforeach()
    gtest_discover_tests(${name}_test ${discovery}
                         TEST_FILTER "*-KnownBug*:DISABLED_*:${together}${test_ALONE}:${test_HEAVY}:${test_UNITS}:${test_TIMED}"
                         PROPERTIES ${properties})
    if(NOT TANDEM_SANITIZE)
        gtest_discover_tests(${name}_test ${discovery} TEST_FILTER KnownBug* PROPERTIES ${properties})
    endif()
    if(test_UNITS)
        gtest_discover_tests(${name}_test ${discovery} TEST_FILTER ${test_UNITS} PROPERTIES TIMEOUT 900)
    endif()
    if(test_TIMED)
        gtest_discover_tests(${name}_test ${discovery} TEST_FILTER ${test_TIMED}
                             PROPERTIES ${TANDEM_CLUSTER_TEST} PROCESSORS 2)
    endif()
    if(test_HEAVY)
        gtest_discover_tests(${name}_test ${discovery} TEST_FILTER ${test_HEAVY}
                             PROPERTIES ${properties} RESOURCE_LOCK heavy-in-${PROJECT_BINARY_DIR})
    endif()
    if(test_ALONE)
        gtest_discover_tests(${name}_test ${discovery} TEST_FILTER ${test_ALONE} PROPERTIES ${properties} RUN_SERIAL ON)
    endif()
endfunction()

# tandem_only_plain(TARGET...): the sanitized build leaves out these tools, which none of its tests run.
function(tandem_only_plain)
    set_target_properties(${ARGN} PROPERTIES EXCLUDE_FROM_ALL ${TANDEM_SANITIZE})
endfunction()

# tandem_give_strings(TARGET NAME="TEXT"...): lets the target's sources use the constant `const char* const NAME`.
# This is how a test learns a path. As a macro, the path would be part of every object, which no other checkout could
# then take from the compiler's cache.
function(tandem_give_strings target)
    get_target_property(has_some ${target} TANDEM_DECLARATIONS)
    if(NOT has_some)
        set(file ${CMAKE_CURRENT_BINARY_DIR}/${target}_strings)
        file(GENERATE OUTPUT ${file}.h CONTENT "$<TARGET_PROPERTY:${target},TANDEM_DECLARATIONS>")
        file(GENERATE OUTPUT ${file}.cpp CONTENT "$<GENEX_EVAL:$<TARGET_PROPERTY:${target},TANDEM_DEFINITIONS>>")
        target_sources(${target} PRIVATE ${file}.cpp)
        target_compile_options(${target} PRIVATE -include ${file}.h)
    endif()
    foreach(assignment IN LISTS ARGN)
        string(REGEX MATCH "^[^=]+" name ${assignment})
        set_property(TARGET ${target} APPEND_STRING PROPERTY TANDEM_DECLARATIONS "extern const char* const ${name};\n")
        set_property(TARGET ${target} APPEND_STRING PROPERTY TANDEM_DEFINITIONS "const char* const ${assignment};\n")
    endforeach()
endfunction()

# The target `product`, which builds all that the folders added so far define.
function(tandem_product)
    add_custom_target(product)
    get_directory_property(folders SUBDIRECTORIES)
    foreach(folder IN LISTS folders)
        get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
        if(targets)
            add_dependencies(product ${targets})
        endif()
    endforeach()
endfunction()

# NAME.cpp as a library that a test preloads into a box.
function(tandem_shim name)
    add_library(${name} MODULE ${name}.cpp)
    target_compile_options(${name} PRIVATE -fno-sanitize=all)
    target_link_options(${name} PRIVATE -fno-sanitize=all)
    set_target_properties(${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET default)
endfunction()
