// A fresh folder that is deleted, with all that is in it, when the test ends.
// If the test has failed, the folder's *.log files are first copied to failed-tests/ in the build folder.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <string>

#include "base/os/error.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::support {

// For destructors, which also run while an exception leaves the test.
inline bool test_is_failing() {
    return testing::UnitTest::GetInstance()->current_test_info() != nullptr &&
           (testing::Test::HasFailure() || std::uncaught_exceptions() > 0);
}

class TempFolder {
public:
    TempFolder() {
        std::string name = std::filesystem::temp_directory_path() / "tandem-test-XXXXXX";
        os::checked(::mkdtemp(name.data()) != nullptr ? 0 : -1, "cannot create {}", name);
        path_ = name;
    }
    TempFolder(const TempFolder&) = delete;
    TempFolder& operator=(const TempFolder&) = delete;
    ~TempFolder() {
        if (test_is_failing()) keep_logs();
        std::error_code ignored;
        std::filesystem::remove_all(path_, ignored);
    }

    [[nodiscard]] const std::filesystem::path& path() const { return path_; }
    std::filesystem::path operator/(const std::filesystem::path& name) const { return path_ / name; }

private:
    void keep_logs() const {
        namespace fs = std::filesystem;
        const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
        const fs::path kept =
            installation_prefix() / "failed-tests" / test.test_suite_name() / test.name() / path_.filename();
        try {
            for (const fs::path& file : fs::recursive_directory_iterator(path_)) {
                if (file.extension() != ".log") continue;
                const fs::path copy = kept / file.lexically_relative(path_);
                fs::create_directories(copy.parent_path());
                fs::copy_file(file, copy);
            }
            if (fs::exists(kept)) std::cerr << "--- the whole logs are in " << kept.string() << "\n";
        } catch (const fs::filesystem_error& error) {
            std::cerr << "--- some logs could not be kept: " << error.what() << "\n";
        }
    }

    std::filesystem::path path_;
};

}  // namespace tandem::support
