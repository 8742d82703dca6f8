#include "tools/scaffold/scaffold.hpp"

#include <gmock/gmock.h>

#include "base/os/file.hpp"
#include "support/program.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

class NewProject : public testing::Test {
protected:
    static support::Outcome run(const std::vector<std::string>& words) { return support::Program(words).finish(10min); }

    void install_and_write() {
        const support::Outcome installed =
            run({CMAKE, "--install", BUILD_FOLDER, "--prefix", prefix, "--component", "sdk"});
        ASSERT_EQ(installed.status, 0) << installed;
        write_new_project(project, prefix);
    }

    support::Outcome build(const std::string& target) {
        const support::Outcome configured = run({CMAKE, "-G", GENERATOR, "-S", project, "-B", project / "build",
                                                 std::string("-DCMAKE_EXE_LINKER_FLAGS=") + LINK_FLAGS});
        return configured.status != 0 ? configured : run({CMAKE, "--build", project / "build", "--target", target});
    }

    support::TempFolder folder;
    std::filesystem::path prefix = folder / "an installation";
    std::filesystem::path project = folder / "my-meters";
};

TEST_F(NewProject, BuildsAgainstAnInstallationAndPassesItsFailoverTest) {
    ASSERT_NO_FATAL_FAILURE(install_and_write());
    const support::Outcome built = build("all");
    ASSERT_EQ(built.status, 0) << built;
    EXPECT_TRUE(exists(project / "build/my-meters.so"));
    EXPECT_THAT(run({project / "build/counter_test"}).out, HasSubstr("[  PASSED  ] 2 tests"));
}

TEST_F(NewProject, BuildFailsOnceTheModuleReadsTheClock) {
    ASSERT_NO_FATAL_FAILURE(install_and_write());
    const std::string source = os::read_file(project / "module.cpp");
    os::replace_file(project / "module.cpp", source + "const auto loaded_at = std::chrono::system_clock::now();\n");
    const support::Outcome built = build("module");
    EXPECT_NE(built.status, 0);
    EXPECT_THAT(built.out + built.err, HasSubstr("reads the clock. Use ctx.now()"));
}

TEST_F(NewProject, CanLinkTheClient) {
    ASSERT_NO_FATAL_FAILURE(install_and_write());
    os::replace_file(project / "tool.cpp",
                     "#include <tandem/client.hpp>\nint main() { tandem::Client client(tandem::Access{}); }\n");
    os::replace_file(project / "CMakeLists.txt",
                     os::read_file(project / "CMakeLists.txt") +
                         "add_executable(tool tool.cpp)\ntarget_link_libraries(tool Tandem::client)\n");
    const support::Outcome built = build("tool");
    EXPECT_EQ(built.status, 0) << built;
}

TEST_F(NewProject, NeverOverwritesAndRefusesAnOddName) {
    write_new_project(project / "", prefix);
    os::replace_file(project / "module.cpp", "mine");
    EXPECT_THAT([&] { write_new_project(project, prefix); },
                ThrowsMessage<std::runtime_error>(HasSubstr("not an empty")));
    EXPECT_EQ(os::read_file(project / "module.cpp"), "mine");
    EXPECT_THAT([&] { write_new_project(folder / "a)b", prefix); },
                ThrowsMessage<std::runtime_error>(HasSubstr("cannot name")));
}

}  // namespace
}  // namespace tandem
