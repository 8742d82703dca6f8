if(TANDEM_SANITIZE) # Most of what runs here is not C++.
    return()
endif()

add_executable(conformance_driver driver.cpp)
target_include_directories(conformance_driver PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(conformance_driver PRIVATE tandem_client)

set(script ${CMAKE_CURRENT_BINARY_DIR}/driver.mjs)
tandem_bundle(${script} driver.ts)
add_custom_target(conformance_script DEPENDS ${script})

add_library(tandem_scripted_box STATIC binary_front.cpp http_front.cpp script.cpp scripted_box.cpp storm.cpp)
target_include_directories(tandem_scripted_box PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tandem_scripted_box PUBLIC tandem_client tandem_support)

tandem_test(conformance tandem_scripted_box)
add_dependencies(conformance_test conformance_driver conformance_script java_client)
tandem_give_strings(conformance_test SOURCES="${PROJECT_SOURCE_DIR}" CPP_DRIVER="$<TARGET_FILE:conformance_driver>"
                    TYPESCRIPT_DRIVER="${script}" JAVA_CLASSES="$<TARGET_PROPERTY:java_client,CLASS_PATH>")
