tandem_add_static_module(tested_desks desks.cpp)
tandem_test(asking tandem_test_kit tandem_test_cluster tandem_client tested_desks UNITS Asking.*:AskingUnderFaults.*)

foreach(version RANGE 1 3)
    tandem_add_module(desks${version} desks.cpp)
    target_compile_definitions(desks${version} PRIVATE VERSION=${version})
    tandem_give_strings(asking_test DESKS${version}="$<TARGET_FILE:desks${version}>")
    add_dependencies(asking_test desks${version})
endforeach()
