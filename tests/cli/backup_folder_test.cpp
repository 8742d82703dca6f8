// Several commands that use one backup's folder at the same time.
#include <gmock/gmock.h>

#include "support/outcomes.hpp"
#include "tools/cli/backup/archive.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {
namespace {

struct BackupFolder : testing::Test {
    BackupFolder() {
        const os::File lock = archive.open_for_writing();
        archive.commit({.origin = 1});
        os::replace_file(scratch / "cluster.json", R"({"token":"unused","ca":"","endpoints":["http://127.0.0.1:)" +
                                                       std::to_string(silent_port.first()) + R"("]})");
    }

    // A command that gets past the folder's lock fails later, because no box runs.
    [[nodiscard]] Outcome run(const char* command, const char* option) const {
        return run_tandem({"--cluster", scratch / "cluster.json", command, option, scratch / "backup"});
    }

    TempFolder scratch;
    FreePorts silent_port{1};
    cli::Archive archive{scratch / "backup"};
};

TEST_F(BackupFolder, ThatIsBeingWrittenIsNeitherRestoredNorWrittenByAnother) {
    const os::File lock = archive.open_for_writing();
    EXPECT_THAT(run("restore", "--from"), fails_with("in use by a backup"));
    EXPECT_THAT(run("backup", "--to"), fails_with("another backup"));
}

TEST_F(BackupFolder, ThatIsBeingRestoredIsSharedOnlyWithOtherRestores) {
    const os::File lock = archive.open_for_reading();
    EXPECT_THAT(run("backup", "--to"), fails_with("in use by a restore"));
    EXPECT_THAT(run("restore", "--from"), fails_with("no box"));
}

TEST_F(BackupFolder, KeepsItsBackupIfAPackOfTheNextHasBeenDeleted) {
    const os::File lock = archive.open_for_writing();
    const cli::Manifest next{.origin = 2, .shards = {{cli::Extent{wire::Fixed64{7}}}}, .ranges = {Range{}}};
    EXPECT_THROW(archive.commit(next), std::runtime_error);
    EXPECT_EQ(archive.manifest().value_or(cli::Manifest{}).origin, 1);
}

}  // namespace
}  // namespace tandem::support
