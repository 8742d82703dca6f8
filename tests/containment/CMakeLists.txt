tandem_add_module(suspects suspects.cpp)
tandem_add_module(suspects_mended suspects.cpp)
target_compile_definitions(suspects_mended PRIVATE SUSPECTS_MENDED)

string(JOIN : heavy Load.ABusyProcess* Consoles.* Upgrade.* Parking.Several* *Storm.* */Allocates */SetsTooManyTimers)
# These come closest to their time limits, and miss them on a busy machine.
string(JOIN : alone InMemory/TightLoad.* InMemory/TightClients.*)
# A handler that loops takes a core on each of its copies.
tandem_test(containment tandem_client tandem_net tandem_test_cluster CORES 4 HEAVY ${heavy} ALONE ${alone})
target_sources(containment_test PRIVATE bystanders.cpp fixture.cpp)
add_dependencies(containment_test suspects suspects_mended careless_module)
tandem_give_strings(containment_test SUSPECTS_MODULE="$<TARGET_FILE:suspects>"
                                     MENDED_MODULE="$<TARGET_FILE:suspects_mended>"
                                     CARELESS_MODULE="$<TARGET_FILE:careless_module>")
