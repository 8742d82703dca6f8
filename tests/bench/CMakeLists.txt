tandem_test(bench tandem_bench tandem_test_cluster
            UNITS Histogram.*:Popularity.*:Figures.*:Checker.*:Layout.*:NationalChecker.*:LivelyMeters.*)
tandem_give_strings(bench_test GRID_MODULE="$<TARGET_FILE:grid>")
