tandem_add_module(grid grid.cpp)
set_target_properties(grid PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/tandem)
install(TARGETS grid LIBRARY DESTINATION lib/tandem)
