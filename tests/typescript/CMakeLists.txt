if(TANDEM_SANITIZE)
    return()
elseif(NOT TARGET typescript)
    add_test(NAME typescript.IsBuilt COMMAND sh -c "echo 'Run make engine, and build again.'; false")
    return()
endif()

tandem_test(script tandem_script)

# Node runs each *.test.ts. They build modules with the oldest TypeScript that is supported, which is Debian's.
file(GLOB tests CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.test.ts)
set(scripts)
foreach(test IN LISTS tests)
    string(REPLACE .test.ts "" name ${test})
    set(script ${CMAKE_CURRENT_BINARY_DIR}/${name}.mjs)
    tandem_bundle(${script} ${test} --external:node:* --sourcemap=inline)
    list(APPEND scripts ${script})
    add_test(NAME typescript.${name} COMMAND node --enable-source-maps ${script})
    set_tests_properties(typescript.${name} PROPERTIES TIMEOUT 900
                         ENVIRONMENT "TANDEM_PREFIX=${PROJECT_BINARY_DIR};TANDEM_CHECKOUT=${PROJECT_SOURCE_DIR}")
endforeach()
add_custom_target(typescript_tests ALL DEPENDS ${scripts})
add_dependencies(typescript_tests typescript)
