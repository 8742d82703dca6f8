tandem_test(all_at_once tandem_test_cluster tandem_sim UNITS DeployRace.*:EmptiedShard.*)

tandem_add_module(town town.cpp)
tandem_give_strings(all_at_once_test TOWN="$<TARGET_FILE:town>")
add_dependencies(all_at_once_test town)

foreach(version 1 2 3 4)
    tandem_add_module(shop_${version} shop.cpp)
    target_compile_definitions(shop_${version} PRIVATE VERSION=${version})
    tandem_give_strings(all_at_once_test SHOP_${version}="$<TARGET_FILE:shop_${version}>")
    add_dependencies(all_at_once_test shop_${version})
endforeach()
