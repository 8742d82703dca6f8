# tandem_add_module(NAME SOURCE...): builds NAME.so, which `tandem up --module` and `tandem deploy` take.
function(tandem_add_module name)
    add_library(${name} MODULE ${ARGN})
    target_link_libraries(${name} PRIVATE Tandem::sdk)
    set_target_properties(${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
endfunction()

# tandem_add_static_module(NAME SOURCE...): the same code as a library for tests. In place of the usual entry it defines
#     extern "C" const tandem::abi::Module* NAME();
function(tandem_add_static_module name)
    add_library(${name} STATIC ${ARGN})
    target_link_libraries(${name} PUBLIC Tandem::sdk)
    target_compile_definitions(${name} PRIVATE TANDEM_MODULE_ENTRY=${name})
endfunction()
