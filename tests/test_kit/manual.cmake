# Takes the examples out of the manual, so that they are built and run exactly as they are shown.
foreach(page writing-processes deploying money time asking services)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/${page}.md)
    file(READ ${PROJECT_SOURCE_DIR}/docs/${page}.md text)
    string(APPEND manual "${text}")
endforeach()

# Sets `result` to the C++ block that holds `words`.
function(example_with words result)
    if(NOT manual MATCHES "```cpp\n([^`]*${words}[^`]*)```")
        message(FATAL_ERROR "The manual has no example with '${words}'")
    endif()
    set(${result} "${CMAKE_MATCH_1}" PARENT_SCOPE)
endfunction()

example_with("struct Silence" meters)
example_with("keep_output_for" keeping)
example_with("struct MeterV1" upgraded)
example_with("TEST.Meter" test)

# The later examples leave out what the first has shown.
string(REGEX REPLACE "TANDEM_MODULE.*" "" types "${meters}")

set(examples ${CMAKE_CURRENT_BINARY_DIR}/manual)
file(GENERATE OUTPUT ${examples}/meters.cpp CONTENT "${meters}")
file(GENERATE OUTPUT ${examples}/keeping.cpp CONTENT "${types}TANDEM_MODULE(types) { ${keeping} }")
file(GENERATE OUTPUT ${examples}/upgraded.cpp CONTENT "#include <tandem/tandem.hpp>\n${upgraded}")
file(GENERATE OUTPUT ${examples}/meters_test.cpp
     CONTENT "#include <gtest/gtest.h>\n#include <tandem/test_kit.hpp>\n${types}${test}")

tandem_add_static_module(tested_meters ${examples}/meters.cpp)
target_sources(test_kit_test PRIVATE ${examples}/meters_test.cpp)
target_link_libraries(test_kit_test PRIVATE tested_meters)
foreach(example meters keeping upgraded)
    tandem_add_module(manual_${example} ${examples}/${example}.cpp)
    add_dependencies(test_kit_test manual_${example})
endforeach()

# A page that shows a whole module, which has the process `type`, and then a test of it.
function(whole_example name type)
    example_with("struct ${type}" module)
    example_with("TEST.${type}" test)
    string(REGEX REPLACE "TANDEM_MODULE.*" "" types "${module}")
    file(GENERATE OUTPUT ${examples}/${name}.cpp CONTENT "${module}")
    file(GENERATE OUTPUT ${examples}/${name}_test.cpp
         CONTENT "#include <gtest/gtest.h>\n#include <tandem/test_kit.hpp>\n${types}${test}")
    tandem_add_static_module(tested_${name} ${examples}/${name}.cpp)
    tandem_add_module(manual_${name} ${examples}/${name}.cpp)
    target_sources(test_kit_test PRIVATE ${examples}/${name}_test.cpp)
    target_link_libraries(test_kit_test PRIVATE tested_${name})
    add_dependencies(test_kit_test manual_${name})
endfunction()
whole_example(billing Customer)
whole_example(households Household)

example_with("struct ForQuote" asking)
file(GENERATE OUTPUT ${examples}/asking.cpp CONTENT "${asking}")
tandem_add_module(manual_asking ${examples}/asking.cpp)
add_dependencies(test_kit_test manual_asking)

example_with("struct ForBill" services)
file(GENERATE OUTPUT ${examples}/services.cpp CONTENT "${services}")
tandem_add_module(manual_services ${examples}/services.cpp)
add_dependencies(test_kit_test manual_services)
