# Debian's Python runs the tests in test_*.py, since the examples use its packages. python_test.cpp starts each class.
find_program(DEBIAN_PYTHON python3 HINTS /usr/bin REQUIRED)
tandem_test(python tandem_test_cluster CORES 4 UNITS PythonUnits.*)
add_dependencies(python_test tally bank devices grid)
tandem_give_strings(python_test PYTHON="${DEBIAN_PYTHON}" SOURCES="${PROJECT_SOURCE_DIR}"
    TALLY="$<TARGET_FILE:tally>" BANK="$<TARGET_FILE:bank>" DEVICES="$<TARGET_FILE:devices>"
    GRID="$<TARGET_FILE:grid>")
