tandem_library(scaffold tandem_os)

# The project's files are compiled in, so that `tandem new` needs nothing beside the program.
file(GLOB files CONFIGURE_DEPENDS project/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
set(entries)
foreach(file IN LISTS files)
    file(READ ${file} text)
    cmake_path(GET file FILENAME name)
    string(APPEND entries "ProjectFile{\"${name}\", R\"file(${text})file\"},\n")
endforeach()
file(CONFIGURE OUTPUT project_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(tandem_scaffold PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
