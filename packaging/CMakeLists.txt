install(FILES tandem@.service DESTINATION lib/systemd/system)
install(FILES alerts.yml DESTINATION share/tandem)
# Installed, the examples lie within the manual's folder and not beside it, so the links to them change.
file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/*.md)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/tandem PATTERN *.md EXCLUDE)
install(CODE "set(pages \"${pages}\")\nset(staging \"${CMAKE_CURRENT_BINARY_DIR}/manual\")")
install(CODE [[
    foreach(page IN LISTS pages)
        file(READ "${page}" text)
        string(REPLACE "](../examples/" "](examples/" text "${text}")
        get_filename_component(name "${page}" NAME)
        string(RANDOM own)  # Two installations may run at once.
        file(WRITE "${staging}-${own}/${name}" "${text}")
        file(INSTALL "${staging}-${own}/${name}" DESTINATION "${CMAKE_INSTALL_PREFIX}/share/doc/tandem")
        file(REMOVE_RECURSE "${staging}-${own}")
    endforeach()
]])
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/tandem USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/tandem RENAME changelog)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/python DESTINATION share/tandem
        REGEX "/(__pycache__|python/build|tandem\\.egg-info|\\.gitignore)$" EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/java DESTINATION share/tandem REGEX "/(target|\\.gitignore)$" EXCLUDE)
install(FILES copyright DESTINATION share/doc/tandem)
install(FILES lintian-overrides DESTINATION share/lintian/overrides RENAME tandem)

# `tandem migrate` runs an earlier release. The build folder has a link to it, and so serves as an installation too.
set(previous ${CMAKE_CURRENT_SOURCE_DIR}/migrating-release)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${previous})
file(STRINGS ${previous} commit LIMIT_COUNT 1)
set(previous_program ${PROJECT_SOURCE_DIR}/build-previous/${commit}/tandem)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tandem/previous)
file(CREATE_LINK ${previous_program} ${PROJECT_BINARY_DIR}/lib/tandem/previous/tandem SYMBOLIC)
install(PROGRAMS ${previous_program} DESTINATION lib/tandem/previous OPTIONAL)
install(CODE "if(NOT EXISTS \"${previous_program}\")
    message(STATUS \"Not installing the previous release, which `make previous` builds. `tandem migrate` needs it.\")
endif()")

# The notices of the very versions that were compiled in. Only Debian is sure to have them there.
set(boost ${Boost_VERSION_MAJOR}.${Boost_VERSION_MINOR})
foreach(library musl libboost${boost} libcli11 libfmt libpg-query libprotobuf-c libspdlog libtomlplusplus libxxhash)
    file(REAL_PATH /usr/share/doc/${library}-dev/copyright notice)
    install(FILES ${notice} DESTINATION share/doc/tandem/third-party RENAME ${library} OPTIONAL)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tandem)
# Debian requires an address, and the project has none.
set(TANDEM_MAINTAINER "The Tandem developers <nobody@tandem.invalid>" CACHE STRING "The package's Maintainer field")
set(CPACK_PACKAGE_CONTACT ${TANDEM_MAINTAINER})
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Runs millions of small replicated processes on a cluster")
set(CPACK_PACKAGE_DESCRIPTION "The program, the headers and libraries to write processes with,\nand the grid example.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, passwd, libcurl4 | libcurl4t64, ca-certificates")
# To build and test a project. A box that only runs modules needs none of them.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "g++, cmake, make, libgtest-dev, libfmt-dev, libxxhash-dev, libspdlog-dev, \
libssl-dev, libtomlplusplus-dev, libboost${boost}-dev, libboost-json${boost}-dev, libboost-url${boost}-dev, \
liblz4-dev, libzstd-dev, libdw-dev, libelf-dev, libzydis-dev, nodejs, node-typescript, esbuild, python3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/finish_package.cmake)
include(CPack)
