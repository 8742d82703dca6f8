# QuickJS becomes WebAssembly, which translate.py turns into C that keeps all its state in one block of memory.
# The result is the list `engine_objects`.
set(quickjs ${CMAKE_CURRENT_BINARY_DIR}/quickjs-${quickjs_version})
if(NOT EXISTS ${quickjs}/quickjs.c)
    file(SHA256 ${quickjs_archive} found)
    if(NOT found STREQUAL quickjs_sha256)
        message(FATAL_ERROR "${quickjs_archive} has the wrong checksum. Delete it, and run scripts/fetch-source quickjs.")
    endif()
    file(ARCHIVE_EXTRACT INPUT ${quickjs_archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR})
endif()
install(FILES ${quickjs}/LICENSE DESTINATION share/doc/tandem/third-party RENAME quickjs)
install(FILES /usr/share/doc/wasi-libc/copyright DESTINATION share/doc/tandem/third-party RENAME wasi-libc OPTIONAL)

file(CONFIGURE OUTPUT ${quickjs}/setjmp.h CONTENT "") # QuickJS includes it and uses none of it. WebAssembly has none.

set(here ${CMAKE_CURRENT_LIST_DIR})
add_custom_command(
    OUTPUT patched_quickjs.c
    COMMAND patch --quiet --fuzz=0 --output=patched_quickjs.c ${quickjs}/quickjs.c ${here}/quickjs.patch
    DEPENDS ${here}/quickjs.patch
    VERBATIM)

set(clang ${CMAKE_CXX_COMPILER_LAUNCHER} ${TANDEM_CLANG})

# EMSCRIPTEN is how QuickJS is told that there are no threads and no computed jumps.
set(wasm --target=wasm32-wasi -O2 -mbulk-memory -msign-ext -mnontrapping-fptoint)
set(wasm_objects)
foreach(source ${here}/bindings.c ${here}/heap.c ${quickjs}/cutils.c ${quickjs}/dtoa.c ${quickjs}/libregexp.c
               ${quickjs}/libunicode.c)
    cmake_path(GET source STEM name)
    add_custom_command(
        OUTPUT ${name}.wasm.o
        COMMAND ${clang} ${wasm} -fwrapv -DNDEBUG -DEMSCRIPTEN -D_GNU_SOURCE -DCONFIG_VERSION="${quickjs_version}"
                -isystem ${quickjs} -isystem . -c ${source} -o ${name}.wasm.o
        DEPENDS ${source} ${here}/contents.h ${here}/heap.h ${here}/interface.h ${here}/parts.h
                ${here}/data.h ${here}/locales.h patched_quickjs.c
        VERBATIM)
    list(APPEND wasm_objects ${name}.wasm.o)
endforeach()

# The stack comes first, so that its overflow is an access out of bounds. Without -O, Clang runs no wasm-opt that it finds.
# Unless the constructors are exported, the linker has every export run them and the destructors. There are none to run.
add_custom_command(
    OUTPUT engine.wasm
    COMMAND ${TANDEM_CLANG} --target=wasm32-wasi -nostartfiles ${wasm_objects} -o engine.wasm
            -Wl,--no-entry,--stack-first,-z,stack-size=262144,--strip-debug,--export=__wasm_call_ctors
    DEPENDS ${wasm_objects}
    VERBATIM)

set(parts)
set(engine_objects)
foreach(number RANGE 7)
    list(APPEND parts part${number}.c)
    list(APPEND engine_objects ${CMAKE_CURRENT_BINARY_DIR}/part${number}.o)
    # A trap is a C++ exception, which passes through these functions.
    add_custom_command(
        OUTPUT part${number}.o
        COMMAND ${clang} -O2 -fPIC -fvisibility=hidden -fexceptions -ffp-contract=off -fno-math-errno -fno-strict-aliasing
                -fno-stack-protector -I${here} -c part${number}.c -o part${number}.o
        DEPENDS part${number}.c ${here}/instructions.h ${here}/interface.h ${here}/machine.h
        VERBATIM)
endforeach()
add_custom_command(
    OUTPUT ${parts}
    COMMAND python3 -B ${here}/translate.py engine.wasm ${parts}
    DEPENDS engine.wasm ${here}/translate.py ${here}/wasm_file.py ${here}/wasm_function.py
    VERBATIM)
