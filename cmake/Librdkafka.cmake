# The static library `rdkafka`, from the one version that Tandem is built with. It is not defined if the source cannot be
# fetched. journal/kafka-library-and-broker.md says why the system's will not do. scripts/fetch-source reads these lines too.
set(librdkafka_version 2.8.0)
set(librdkafka_file librdkafka_2.8.0.orig.tar.gz)
set(librdkafka_sha256 5bd1c46f63265f31c6bfcedcde78703f77d28238eadf23821c2b43fc30be3e25)

set(home ${CMAKE_CURRENT_BINARY_DIR}/librdkafka-${librdkafka_version})
set(archive ${PROJECT_SOURCE_DIR}/downloads/${librdkafka_file})
file(GLOB downloaded CONFIGURE_DEPENDS ${archive})
if(NOT EXISTS ${home}/src/rdkafka.h)
    execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/fetch-source librdkafka RESULT_VARIABLE has_failed)
    if(has_failed)
        return()
    endif()
    file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}
         PATTERNS */LICENSES.txt */packaging/cmake/config.h.in librdkafka-${librdkafka_version}/src)
endif()
install(FILES ${home}/LICENSES.txt DESTINATION share/doc/tandem/third-party RENAME librdkafka)

# Its own build would probe the system for seconds, leave out each feature whose package is missing, and install itself.
block()
    foreach(feature HAVE_ATOMICS_32 HAVE_ATOMICS_64 HAVE_PTHREAD_SETNAME_GNU HAVE_RAND_R HAVE_REGEX HAVE_STRNDUP
                    WITH_CURL WITH_HDRHISTOGRAM WITH_LIBDL WITH_LZ4_EXT WITH_OAUTHBEARER_OIDC WITH_PLUGINS WITH_SASL
                    WITH_SASL_CYRUS WITH_SASL_OAUTHBEARER WITH_SASL_SCRAM WITH_SSL WITH_ZLIB WITH_ZSTD)
        set(${feature} ON)
    endforeach()
    if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
        set(WITH_CRC32C_HW ON)
    endif()
    set(BUILT_WITH Tandem)
    configure_file(${home}/packaging/cmake/config.h.in ${home}/config.h)
endblock()

enable_language(C)
find_package(CURL REQUIRED)
find_package(ZLIB REQUIRED)
file(GLOB rdkafka_sources ${home}/src/*.c ${home}/src/nanopb/*.c ${home}/src/opentelemetry/*.c)
list(FILTER rdkafka_sources EXCLUDE REGEX "/(lz4[a-z]*|regexp|rdkafka_sasl_win32)\\.c$")
add_library(rdkafka STATIC ${rdkafka_sources})
set_target_properties(rdkafka PROPERTIES C_COMPILER_LAUNCHER "${CMAKE_CXX_COMPILER_LAUNCHER}" UNITY_BUILD OFF
                      EXPORT_COMPILE_COMMANDS OFF)
# These replace the project's warnings and sanitizers, which are not for its code.
set_target_properties(rdkafka PROPERTIES COMPILE_OPTIONS "-O2;-g1;-w;-UNDEBUG")
target_include_directories(rdkafka SYSTEM PUBLIC ${home}/src)
target_link_libraries(rdkafka PRIVATE CURL::libcurl OpenSSL::SSL Threads::Threads ZLIB::ZLIB lz4 sasl2 zstd m ${CMAKE_DL_LIBS})
