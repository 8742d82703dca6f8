include(${CMAKE_CURRENT_LIST_DIR}/TandemZones.cmake)

# tandem_add_module(NAME SOURCE...): builds NAME.so, which `tandem up --module` and `tandem deploy` take.
# The build fails if the code could behave differently on two boxes.
function(tandem_add_module name)
    tandem_add_unchecked_module(${name} ${ARGN})
    add_custom_command(TARGET ${name} POST_BUILD COMMAND Tandem::check_module $<TARGET_FILE:${name}> VERBATIM)
endfunction()

# tandem_make_deterministic(TARGET): compiles a static library as a module is compiled. Its floating point then gives the
# same bits on every processor, and a local variable that it forgets to initialise is zero on every box.
function(tandem_make_deterministic name)
    target_compile_options(${name} PRIVATE -ffp-contract=off -ftrivial-auto-var-init=zero)
    if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
        # Or it would drop the zeros of an object whose constructor is about to run.
        target_compile_options(${name} PRIVATE -fno-lifetime-dse)
    elseif(CMAKE_CXX_COMPILER_VERSION VERSION_LESS 16)
        target_compile_options(${name} PRIVATE -enable-trivial-auto-var-init-zero-knowing-it-will-be-removed-from-clang)
    endif()
    # Or Eigen would size its blocks by the processor's caches, and take square roots from the processor's estimate.
    target_compile_definitions(${name} PRIVATE EIGEN_NO_CPUID EIGEN_FAST_MATH=0)
endfunction()

# The same file without the check at build time. A cluster checks it all the same.
function(tandem_add_unchecked_module name)
    set(exports ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/module.exports)
    add_library(${name} MODULE ${ARGN})
    set_target_properties(${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
    target_link_libraries(${name} PRIVATE Tandem::sdk Tandem::math)
    tandem_link_zones(${name})
    tandem_make_deterministic(${name})
    # The author's libraries come later on the link line, and may be the only ones to call these archives. The linker
    # drops whatever nobody calls.
    set_target_properties(${name} PROPERTIES LINK_LIBRARY_OVERRIDE "WHOLE_ARCHIVE,Tandem::math,tandem_math,tandem_zones")
    # Debug information tells the check which globals are const. A sanitizer's runtime would be a forbidden import.
    target_compile_options(${name} PRIVATE -g2 -gz -fno-sanitize=all
                           $<$<STREQUAL:$<CONFIG>,>:-O2> $<$<CXX_COMPILER_ID:GNU>:-fno-var-tracking>)
    target_link_options(${name} PRIVATE -gz -fno-sanitize=all LINKER:--version-script=${exports},--gc-sections,-z,defs)
endfunction()

# tandem_add_static_module(NAME SOURCE...): the same code as a library for tests. In place of the usual entry it defines
#     extern "C" const tandem::abi::Module* NAME();
function(tandem_add_static_module name)
    add_library(${name} STATIC ${ARGN})
    target_link_libraries(${name} PUBLIC Tandem::sdk)
    tandem_link_zones(${name})
    tandem_make_deterministic(${name})
    target_compile_definitions(${name} PRIVATE TANDEM_MODULE_ENTRY=${name})
endfunction()
