add_library(tandem_s3_server STATIC s3_server.cpp)
target_link_libraries(tandem_s3_server PUBLIC tandem_support)
tandem_give_strings(tandem_s3_server WEED="${PROJECT_SOURCE_DIR}/downloads/seaweedfs/bin/weed")

tandem_add_module(invoices invoices.cpp)

tandem_test(buckets tandem_cli tandem_test_cluster tandem_s3_server tandem_http_service CORES 3
            UNITS SeriesOfCuts.*:BucketAddress.*:BucketRequest.*:RestoreNotes.*:StoredLedgers.*:BackupKeys.*)
tandem_give_strings(buckets_test INVOICES="$<TARGET_FILE:invoices>")
add_dependencies(buckets_test invoices)
