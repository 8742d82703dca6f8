# The sources that name a planted bug, compiled with their switches. A program that links these objects never takes
# their namesakes from the product's libraries.
add_library(tandem_planted OBJECT)
target_compile_definitions(tandem_planted PUBLIC TANDEM_WITH_PLANTED_BUGS)
target_link_libraries(tandem_planted PUBLIC tandem_sim)
tandem_only_plain(tandem_planted)

file(GLOB_RECURSE sources ${PROJECT_SOURCE_DIR}/src/*.cpp)
foreach(source IN LISTS sources)
    tandem_planted_bugs(found ${source})
    if(found)
        target_sources(tandem_planted PRIVATE ${source})
        list(APPEND bugs ${found})
    endif()
endforeach()
list(REMOVE_DUPLICATES bugs)

# These test the checkers, so the sanitizers have nothing to add.
if(TANDEM_SANITIZE)
    return()
endif()

# Each test ends at the first seed that finds its bug.
foreach(bug IN LISTS bugs)
    add_test(NAME planted.${bug}
             COMMAND tandem-simulate --plant ${bug} --from 0 --failures 1 --threads 1 --seconds 600)
    set_tests_properties(planted.${bug} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+ (failed|crashed)" TIMEOUT 900)
endforeach()
