tandem_add_module(ordinary_module modules/ordinary.cpp)
tandem_add_unchecked_module(careless_module modules/careless.cpp)
tandem_add_unchecked_module(capturing_module modules/capturing.cpp)
find_package(Eigen3 REQUIRED NO_MODULE)
tandem_add_module(algebra_module modules/algebra.cpp)
target_link_libraries(algebra_module PRIVATE Eigen3::Eigen)
add_library(model_library STATIC modules/model.cpp)
tandem_make_deterministic(model_library)
target_compile_options(model_library PRIVATE -fPIC -fno-sanitize=all)
target_link_libraries(model_library PRIVATE Tandem::sdk)
tandem_add_module(library_module modules/with_library.cpp)
target_link_libraries(library_module PRIVATE model_library)

tandem_test(module tandem_module)
add_dependencies(module_test ordinary_module careless_module capturing_module algebra_module library_module)
tandem_give_strings(module_test ORDINARY_MODULE="$<TARGET_FILE:ordinary_module>"
                                ALGEBRA_MODULE="$<TARGET_FILE:algebra_module>"
                                LIBRARY_MODULE="$<TARGET_FILE:library_module>"
                                CAPTURING_MODULE="$<TARGET_FILE:capturing_module>"
                                CARELESS_MODULE="$<TARGET_FILE:careless_module>")

# Each mistake in mistakes.cpp.in must fail to compile, with words that explain it.
function(expect_compile_error mistake words)
    add_test(NAME compile_error_${mistake}
             COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -I${PROJECT_SOURCE_DIR}/include -D${mistake}
                     -x c++ ${CMAKE_CURRENT_SOURCE_DIR}/mistakes.cpp.in)
    set_tests_properties(compile_error_${mistake} PROPERTIES PASS_REGULAR_EXPRESSION ${words})
endfunction()
expect_compile_error(MEMBER_LEFT_OUT "tandem_fields_must_list_every_member")
expect_compile_error(NO_MEMBER_LISTED "TANDEM_FIELDS must list every member")
expect_compile_error(POINTER "cannot save a pointer")
expect_compile_error(UNORDERED "cannot save an unordered container")
expect_compile_error(ORDER_IN_A_FUNCTION "order that is chosen at run time")
expect_compile_error(ORDER_IN_A_MEMBER "order that is chosen at run time")
expect_compile_error(ALLOCATOR "allocator that has a state")
expect_compile_error(ALTERNATIVES_ALIKE "two alternatives of this variant")
expect_compile_error(NO_FIELDS "Give a struct TANDEM_FIELDS")
expect_compile_error(NO_HANDLER "for each message that it accepts")
expect_compile_error(UNLISTED "message is not listed in types.process.*Silence")
expect_compile_error(TWO_UNLISTED "message is not listed in types.process")
expect_compile_error(UNLISTED_PURPOSE "Timeout handler is not listed")
expect_compile_error(UNLISTED_REPLY "reply that a handler takes is not listed")
expect_compile_error(LATE_REPLY "This reply may come after its ask has timed out")
expect_compile_error(LATE_REPLY_OF_UNKNOWN_TYPE "The reply to an ask may come after")
expect_compile_error(UNLISTED_START "List this message in types.process")
