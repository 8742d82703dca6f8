tandem_test(script_cluster tandem_test_cluster tandem_http_service runtime_rig CORES 4)
tandem_give_strings(script_cluster_test JOBS_SOURCE="${PROJECT_SOURCE_DIR}/tests/typescript/modules/jobs.ts")
add_dependencies(script_cluster_test product typescript)
