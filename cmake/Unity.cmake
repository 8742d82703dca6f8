# Most of a source file's compile time goes into headers and templates that its neighbours share, so the files of a
# folder are compiled in groups. journal/the-gate.md has the numbers.
set(TANDEM_GROUP_SIZE 8 CACHE STRING "How many files are compiled together, on average at most. 1 compiles each alone")

# Sets `bugs` to the names of the planted bugs that the source has switches for.
function(tandem_planted_bugs bugs source)
    file(READ ${source} text)
    string(REGEX MATCHALL "TANDEM_PLANTED\\(\"[a-z-]+" found "${text}")
    list(TRANSFORM found REPLACE ".*\"" "")
    set(${bugs} ${found} PARENT_SCOPE)
endfunction()

# Replaces the sources in the list `variable` by generated files that include them.
#
# CMake's own UNITY_BUILD includes by absolute path, so two checkouts would share nothing in the compiler's cache. Here a
# hash of its name picks a file's group, so that a new file seldom moves any other.
function(tandem_group_sources variable)
    if(TANDEM_GROUP_SIZE EQUAL 1)
        return()
    endif()

    set(compiled)
    set(folders)
    foreach(source IN LISTS ${variable})
        cmake_path(ABSOLUTE_PATH source)
        tandem_planted_bugs(bugs ${source})
        get_source_file_property(stays_alone ${source} SKIP_UNITY_BUILD_INCLUSION)
        if(bugs OR stays_alone) # tests/planted replaces whole objects.
            list(APPEND compiled ${source})
            continue()
        endif()
        cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
        cmake_path(GET source PARENT_PATH folder)
        list(APPEND folders ${folder})
        list(APPEND sources_in_${folder} ${source})
    endforeach()
    list(REMOVE_DUPLICATES folders)

    set(groups)
    foreach(folder IN LISTS folders)
        list(LENGTH sources_in_${folder} count)
        math(EXPR group_count "(${count} + ${TANDEM_GROUP_SIZE} - 1) / ${TANDEM_GROUP_SIZE}")
        foreach(source IN LISTS sources_in_${folder})
            string(MD5 hash ${source})
            string(SUBSTRING ${hash} 0 7 hash)
            math(EXPR number "0x${hash} % ${group_count}")
            # Clang's analyzer looks into included sources only from a file whose name says UnifiedSource.
            set(group ${folder}/UnifiedSource${number}.cpp)
            list(APPEND groups ${group})
            string(APPEND text_of_${group} "#include \"${source}\" // NOLINT(bugprone-suspicious-include)\n")
        endforeach()
    endforeach()
    list(REMOVE_DUPLICATES groups)

    foreach(group IN LISTS groups)
        set(file ${PROJECT_BINARY_DIR}/${group})
        file(CONFIGURE OUTPUT ${file} CONTENT "${text_of_${group}}")
        # GCC takes an included source for a header, which must not use the types of an unnamed namespace.
        set_property(SOURCE ${file} PROPERTY COMPILE_OPTIONS
                     -iquote ${PROJECT_SOURCE_DIR} $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
        list(APPEND compiled ${file})
    endforeach()
    set(${variable} ${compiled} PARENT_SCOPE)
endfunction()
