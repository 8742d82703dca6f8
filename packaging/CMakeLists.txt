install(FILES tandem@.service DESTINATION lib/systemd/system)
install(FILES alerts.yml DESTINATION share/tandem)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/tandem)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tandem)
set(CPACK_PACKAGE_CONTACT "The Tandem developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Runs millions of small replicated processes on a cluster")
set(CPACK_PACKAGE_DESCRIPTION "The program, the headers and libraries to write processes with, and the grid example.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, passwd")
# To build and test a project. A box that only runs modules needs none of them.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "g++, cmake, make, libgtest-dev, libfmt-dev, libxxhash-dev, libspdlog-dev, \
libssl-dev, libtomlplusplus-dev, libboost1.81-dev, libboost-json1.81-dev, libboost-url1.81-dev, liblz4-dev, libzstd-dev, \
libdw-dev, libelf-dev, libzydis-dev")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
