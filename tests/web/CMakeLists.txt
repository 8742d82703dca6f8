# Node runs the tests in *.test.ts. Those that need a cluster get one from web_test.cpp.
file(GLOB tests CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.test.ts)
set(scripts)
foreach(test IN LISTS tests)
    string(REPLACE .test.ts .mjs script ${CMAKE_CURRENT_BINARY_DIR}/${test})
    tandem_bundle(${script} ${test} --external:node:* --sourcemap=inline)
    list(APPEND scripts ${script})
endforeach()
add_custom_target(web_scripts DEPENDS ${scripts})

tandem_test(web tandem_openid_provider tandem_test_cluster CORES 4)
add_dependencies(web_test web_scripts tally bank)
tandem_give_strings(web_test SCRIPTS="${CMAKE_CURRENT_BINARY_DIR}" TALLY_MODULE="$<TARGET_FILE:tally>"
                             BANK="$<TARGET_FILE:bank>")
