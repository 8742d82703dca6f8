# Installs the headers, the libraries that users link, and the package that find_package(Tandem) reads.

# Adds `target`, and every library of this project that it links, to `exported`.
function(tandem_export target)
    if(NOT TARGET ${target} OR NOT target MATCHES "^tandem_" OR target IN_LIST exported)
        return()
    endif()
    list(APPEND exported ${target})
    get_target_property(dependencies ${target} INTERFACE_LINK_LIBRARIES)
    foreach(dependency IN LISTS dependencies)
        string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" dependency ${dependency})
        tandem_export(${dependency})
    endforeach()
    set(exported ${exported} PARENT_SCOPE)
endfunction()

set(exported)
foreach(target tandem_sdk tandem_math tandem_client tandem_test_kit)
    tandem_export(${target})
endforeach()

foreach(target IN LISTS exported)
    # The headers under src/ are private: installed, a library offers include/ alone.
    get_target_property(folders ${target} INTERFACE_INCLUDE_DIRECTORIES)
    if(NOT folders)
        set(folders)
    endif()
    string(REGEX REPLACE "^tandem_" "" name ${target})
    set_target_properties(${target} PROPERTIES
        EXPORT_NAME ${name}
        INTERFACE_COMPILE_FEATURES cxx_std_20
        INTERFACE_INCLUDE_DIRECTORIES "$<BUILD_INTERFACE:${folders}>;$<INSTALL_INTERFACE:include>")
endforeach()
set_target_properties(tandem_check_module PROPERTIES EXPORT_NAME check_module)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(${PROJECT_BINARY_DIR}/TandemConfigVersion.cmake COMPATIBILITY SameMinorVersion)

install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tandem DESTINATION include COMPONENT sdk)
install(TARGETS ${exported} tandem_check_module EXPORT TandemTargets
        ARCHIVE DESTINATION lib/tandem COMPONENT sdk
        RUNTIME DESTINATION lib/tandem COMPONENT sdk)
install(EXPORT TandemTargets NAMESPACE Tandem:: DESTINATION lib/cmake/Tandem COMPONENT sdk)
set(package_files ${CMAKE_CURRENT_LIST_DIR}/TandemConfig.cmake ${CMAKE_CURRENT_LIST_DIR}/TandemModule.cmake
                  ${CMAKE_CURRENT_LIST_DIR}/TandemZones.cmake
                  ${CMAKE_CURRENT_LIST_DIR}/module.exports ${PROJECT_BINARY_DIR}/TandemConfigVersion.cmake)
install(FILES ${package_files} DESTINATION lib/cmake/Tandem COMPONENT sdk)

# The build folder serves as an installation too.
set(package ${PROJECT_BINARY_DIR}/lib/cmake/Tandem)
file(MAKE_DIRECTORY ${package})
export(EXPORT TandemTargets NAMESPACE Tandem:: FILE ${package}/TandemTargets.cmake)
foreach(file IN LISTS package_files)
    configure_file(${file} ${package}/ COPYONLY)
endforeach()
