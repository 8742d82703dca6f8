tandem_library(node tandem_runtime tandem_pipe ${CMAKE_DL_LIBS})

# Modules and system libraries must find this program's own definitions of these.
foreach(name __newlocale _ZNSt6locale5_Impl16_M_install_cacheEPKNS_5facetEm _ZNKSt5ctypeIcE13_M_widen_initEv
             __cxa_guard_acquire __cxa_guard_release __cxa_guard_abort
             malloc free calloc realloc aligned_alloc strdup strndup)
    target_link_options(tandem_node INTERFACE LINKER:--undefined=${name},--export-dynamic-symbol=${name})
endforeach()
