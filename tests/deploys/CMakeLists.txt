tandem_test(deploys tandem_module tandem_test_cluster)

foreach(version RANGE 1 9)
    tandem_add_module(switchgear${version} switchgear.cpp)
    target_compile_definitions(switchgear${version} PRIVATE VERSION=${version})
    tandem_give_strings(deploys_test SWITCHGEAR${version}="$<TARGET_FILE:switchgear${version}>")
    add_dependencies(deploys_test switchgear${version})
endforeach()
