tandem_test(bench tandem_bench tandem_test_cluster
            UNITS Histogram.*:Popularity.*:Figures.*:Checker.*:Layout.*)
target_compile_definitions(bench_test PRIVATE GRID_MODULE="$<TARGET_FILE:grid>")
