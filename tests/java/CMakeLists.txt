if(TANDEM_SANITIZE) # Most of what runs here is not C++.
    return()
endif()

# Maven builds the library and its tests. java_test.cpp starts each class of tests.
set(project ${PROJECT_SOURCE_DIR}/clients/java)
set(built ${CMAKE_CURRENT_BINARY_DIR}/target)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${project}/src/*.java)
add_custom_command(
    OUTPUT ${built}/finished
    COMMAND ${CMAKE_COMMAND} -E rm -rf ${built}
    COMMAND mvn --batch-mode --quiet --strict-checksums --file ${project}/pom.xml -Dbuild.folder=${built} -DskipTests
            package dependency:copy-dependencies
    COMMAND ${CMAKE_COMMAND} -E touch ${built}/finished
    DEPENDS ${sources} ${project}/pom.xml
    VERBATIM)
add_custom_target(java_client DEPENDS ${built}/finished)
set_target_properties(java_client PROPERTIES CLASS_PATH "${built}/*:${built}/dependency/*:${built}/test-classes")

tandem_test(java tandem_test_cluster CORES 4 UNITS JavaUnits.*)
add_dependencies(java_test java_client tally grid)
tandem_give_strings(java_test SOURCES="${PROJECT_SOURCE_DIR}" JAVA_CLASSES="$<TARGET_PROPERTY:java_client,CLASS_PATH>"
                    TALLY="$<TARGET_FILE:tally>" GRID="$<TARGET_FILE:grid>")
