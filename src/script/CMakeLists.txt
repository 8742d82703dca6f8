# All that `tandem build` needs, in lib/tandem/typescript. Without the engine's source and tools, Tandem is built without it.
include(engine/QuickJS.cmake)
set(quickjs_archive ${PROJECT_SOURCE_DIR}/downloads/${quickjs_file})
file(GLOB downloaded CONFIGURE_DEPENDS ${quickjs_archive})
find_program(TANDEM_CLANG clang)
find_program(TANDEM_WASM_LD wasm-ld)
find_file(TANDEM_WASI_LIBC libc.a PATHS /usr/lib/wasm32-wasi NO_DEFAULT_PATH)
if(TANDEM_SANITIZE) # A module cannot have sanitizers.
    return()
elseif(NOT (downloaded AND TANDEM_CLANG AND TANDEM_WASM_LD AND TANDEM_WASI_LIBC))
    message(STATUS "Processes in TypeScript are left out. `make typescript` adds them.")
    return()
endif()
include(engine/Engine.cmake)

set(home ${PROJECT_BINARY_DIR}/lib/tandem/typescript)

# It becomes part of every module, and so is compiled as one. Debug information tells the check that a static is const.
set_source_files_properties(exports.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON COMPILE_OPTIONS "-g2;-fno-var-tracking")
tandem_library(script)
target_sources(tandem_script PRIVATE ${engine_objects})
tandem_make_deterministic(tandem_script)
target_compile_options(tandem_script PRIVATE -g0 -ffunction-sections)
set_target_properties(tandem_script PROPERTIES CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON
                      OUTPUT_NAME script ARCHIVE_OUTPUT_DIRECTORY ${home})
tandem_link_zones(tandem_script)

set(files)
# script_file(NAME SOURCE [TARGET]): a copy of the source.
function(script_file name source)
    add_custom_command(OUTPUT ${home}/${name} COMMAND ${CMAKE_COMMAND} -E copy ${source} ${home}/${name}
                       DEPENDS ${source} ${ARGN} VERBATIM)
    set(files ${files} ${home}/${name} PARENT_SCOPE)
endfunction()

# script_bundle(NAME FOLDER FLAG...): the folder's main.ts, with all that it imports.
function(script_bundle name folder)
    file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.ts ${PROJECT_SOURCE_DIR}/clients/typescript/src/json.ts)
    add_custom_command(
        OUTPUT ${home}/${name}
        COMMAND ${ESBUILD} ${folder}/main.ts --bundle --target=es2022 --log-level=warning --outfile=${home}/${name} ${ARGN}
        DEPENDS ${sources}
        WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
        VERBATIM)
    set(files ${files} ${home}/${name} PARENT_SCOPE)
endfunction()

find_program(ESBUILD esbuild REQUIRED)
script_bundle(compiler.cjs compiler --format=cjs --platform=node)
script_bundle(runtime.js runtime --format=esm)
script_bundle(package/testing.js testing --format=esm --platform=node)
foreach(name package.json index.d.ts own.d.ts signals.d.ts testing.d.ts)
    script_file(package/${name} ${CMAKE_CURRENT_SOURCE_DIR}/package/${name})
endforeach()
script_file(module.exports ${PROJECT_SOURCE_DIR}/cmake/module.exports)
script_file(libmath.a $<TARGET_FILE:tandem_math> tandem_math)
script_file(libzones.a $<TARGET_FILE:tandem_zones> tandem_zones)
add_custom_target(typescript ALL DEPENDS ${files})
add_dependencies(typescript tandem_script tandem)

# The build folder serves as an installation too, and `tandem build --with` looks for the headers there.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)
install(DIRECTORY ${home} DESTINATION lib/tandem USE_SOURCE_PERMISSIONS)
