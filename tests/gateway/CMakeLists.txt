tandem_test(gateway tandem_control tandem_gateway tandem_openid_provider tandem_test_cluster UNITS Accept.*:Balancers.*:Catalog.*:KeyHolders.*:LoginChanges.*:Prefer.*:Revoking.*:RightsTable.*:Scopes.*:SealedHeaders.*:Waits.*)

foreach(version 1 2 3 4 5 6 7)
    tandem_add_module(tally${version} tally.cpp)
    target_compile_definitions(tally${version} PRIVATE TALLY_VERSION=${version})
    tandem_give_strings(gateway_test TALLY${version}_MODULE="$<TARGET_FILE:tally${version}>")
    add_dependencies(gateway_test tally${version})
endforeach()
