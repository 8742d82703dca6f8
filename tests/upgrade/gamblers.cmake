# build-previous gives this to the earlier commit too, since only modules of its own SDK run on both programs.
foreach(version 1 2)
    tandem_add_module(gamblers${version} ${CMAKE_CURRENT_LIST_DIR}/gamblers.cpp)
    target_compile_definitions(gamblers${version} PRIVATE VERSION=${version})
endforeach()
