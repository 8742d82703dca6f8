# CPack runs this on the installed files, before it packs them.
set(root ${CPACK_TEMPORARY_DIRECTORY}/usr)

file(GLOB test_cluster ${root}/lib/tandem/typescript/test-cluster)
file(GLOB previous_program ${root}/lib/tandem/previous/tandem)

# CPack's own option would strip the modules too.
execute_process(COMMAND strip --remove-section=.comment ${root}/bin/tandem ${root}/bin/tandem-bench
                        ${root}/bin/tandem-bridge
                        ${root}/lib/tandem/tandem-check-module ${test_cluster} ${previous_program}
                COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND gzip -9 --no-name ${root}/share/doc/tandem/changelog COMMAND_ERROR_IS_FATAL ANY)
