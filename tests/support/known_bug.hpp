// KNOWN_BUG(EXPECT_...(...)) marks the one assertion that an open bug breaks. Its failure makes the test count as
// skipped. Any other failure still fails the test, even one in a function that the marked assertion calls.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace tandem::support {

// Returns whether the bug showed, so that a loop over seeds can end there.
bool shows_known_bug(std::string_view file, int line, const auto& assertion) {
    constexpr int most_lines_of_an_assertion = 3;
    const std::string_view suite = testing::UnitTest::GetInstance()->current_test_info()->test_suite_name();
    EXPECT_TRUE(suite.starts_with("KnownBug")) << "only a suite whose name begins so may excuse a failure";
    testing::TestPartResultArray results;
    {
        const testing::ScopedFakeTestPartResultReporter interceptor(&results);
        assertion();
    }
    bool has_shown = false;
    for (int place = 0; place < results.size(); ++place) {
        const testing::TestPartResult& result = results.GetTestPartResult(place);
        const int lines_below = result.line_number() - line;
        if (lines_below < 0 || lines_below >= most_lines_of_an_assertion || result.file_name() != file) {
            ADD_FAILURE_AT(result.file_name(), result.line_number()) << result.message();
            continue;
        }
        has_shown = true;
        // scripts/gate/verdicts.py looks for these words.
        [&] { GTEST_SKIP() << "The known bug shows: " << result.message(); }();
    }
    return has_shown;
}

}  // namespace tandem::support

#define KNOWN_BUG(...) tandem::support::shows_known_bug(__FILE__, __LINE__, [&] { __VA_ARGS__; })
