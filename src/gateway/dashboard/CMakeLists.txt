# The library tandem_dashboard: this folder's page and its bundled scripts, as dashboard_files().
find_program(ESBUILD esbuild REQUIRED)

# tandem_bundle(OUTPUT ENTRY FLAG...): one JavaScript file from ENTRY, this folder's TypeScript and the client.
function(tandem_bundle output entry)
    set(client ${PROJECT_SOURCE_DIR}/clients/typescript/src)
    file(GLOB sources CONFIGURE_DEPENDS *.ts ${client}/*.ts ${PROJECT_SOURCE_DIR}/src/gateway/dashboard/*.ts)
    add_custom_command(
        OUTPUT ${output}
        COMMAND ${ESBUILD} ${entry} --bundle --format=esm --target=es2022 --log-level=warning
                --alias:tandem-client=${client}/index.ts --outfile=${output} ${ARGN}
        DEPENDS ${sources}
        WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
        VERBATIM)
endfunction()

set(script ${CMAKE_CURRENT_BINARY_DIR}/dashboard.js)
set(client ${CMAKE_CURRENT_BINARY_DIR}/tandem.js)
tandem_bundle(${script} main.ts)
tandem_bundle(${client} ${PROJECT_SOURCE_DIR}/clients/typescript/src/index.ts)

file(GLOB files CONFIGURE_DEPENDS *.html *.css *.svg)
list(APPEND files ${script} ${client})
set(embedded ${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cpp)
add_custom_command(
    OUTPUT ${embedded}
    COMMAND ${CMAKE_COMMAND} "-DFILES=${files}" -DOUTPUT=${embedded} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_files.cmake
    DEPENDS ${files} embed_files.cmake
    VERBATIM)
add_library(tandem_dashboard STATIC ${embedded})
target_include_directories(tandem_dashboard PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tandem_dashboard PRIVATE -Wno-overlength-strings) # Each file is one literal.

install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/typescript DESTINATION share/tandem
        PATTERN node_modules EXCLUDE PATTERN dist EXCLUDE PATTERN .gitignore EXCLUDE)
