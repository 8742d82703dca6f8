// An erasure must outlast every order of a restore's steps, and reach every place to which there has been a backup.
#include "cluster/map/map.hpp"
#include "erasing/fixture.hpp"
#include "storage/search.hpp"

namespace tandem::support {
namespace {

struct ErasureAndBackups : Customers {
    ErasureAndBackups() {
        cluster.client().ask({"PUT", "/v1/consumers/historian", R"({"prefix":"customer/"})"});
        tell("customer/17", marker);
        tell("customer/18", "stays");
    }

    std::string back_up(const std::string& name) {
        std::string place = scratch / name;
        EXPECT_THAT(cluster.tandem({"backup", "--to", place}), prints());
        return place;
    }

    void expect_no_trace_in(TestCluster& restored) const {
        EXPECT_THAT(restored.tandem({"inspect", "customer/17"}), fails_with("not running"));
        EXPECT_EQ(restored.state("customer/18").at("text"), "stays");
        for (const BoxId box : restored.boxes())
            EXPECT_THAT(storage::files_that_hold(restored.data(box), marker), testing::IsEmpty());
    }

    void expect_to_stay_erased(const std::string& place) const {
        TestCluster restored({.module = CUSTOMERS, .boxes = 3});
        ASSERT_THAT(restored.tandem({"restore", "--from", place}), prints("Left out 1 process"));
        expect_no_trace_in(restored);
    }

    const std::string marker = "Max-Mustermann-of-Lindenallee-4";
    const TempFolder scratch;
};

// r restores, e erases, and g lets the cluster go.
TEST_F(ErasureAndBackups, NoOrderOfStepsLeavesATraceInARestoredCluster) {
    const std::string place = back_up("backup");
    for (const auto& [steps, shards] : {std::pair("reg", 12U), std::pair("rerg", 4U), std::pair("rrerge", 7U)}) {
        SCOPED_TRACE(steps);
        TestCluster restored({.module = CUSTOMERS, .boxes = 3, .shards = shards});
        const std::map<char, std::vector<std::string>> commands{
            {'r', {"restore", "--from", place}}, {'e', {"erase", "customer/17"}}, {'g', {"release"}}};
        bool is_erased = false;
        for (const char step : std::string_view(steps)) {
            ASSERT_THAT(restored.tandem(commands.at(step)), prints());
            is_erased |= step == 'e';
            if (is_erased) expect_no_trace_in(restored);
        }
    }
}

TEST_F(ErasureAndBackups, APlaceThatTheClusterNoLongerListsIsTold) {
    const std::string oldest = back_up("oldest");
    std::string latest = back_up("0");
    for (std::size_t night = 1; night < BackupPlace::most_listed + 3; ++night)
        std::filesystem::remove_all(std::exchange(latest, back_up(std::to_string(night))));
    EXPECT_THAT(cluster.tandem({"erase", "customer/17"}), prints(oldest));
    expect_to_stay_erased(oldest);
}

TEST_F(ErasureAndBackups, TheNextBackupPassesOnAnErasureOverHttp) {
    const std::string monday = back_up("monday");
    const auto answer =
        cluster.client().ask({"POST", "/v1/processes/customer/17/erase", "", {{"Idempotency-Key", "a"}}});
    EXPECT_THAT(serialize(answer.at("backups_not_told")), testing::HasSubstr(monday));
    back_up("tuesday");
    expect_to_stay_erased(monday);
}

TEST_F(ErasureAndBackups, ASuccessorNamesAndTellsTheOtherNights) {
    const std::array nights{back_up("monday"), back_up("tuesday"), back_up("wednesday")};
    TestCluster successor({.module = CUSTOMERS, .boxes = 3});
    ASSERT_THAT(successor.tandem({"restore", "--from", nights[1]}), prints());
    EXPECT_THAT(successor.tandem({"erase", "customer/17"}), testing::AllOf(prints(nights[0]), prints(nights[2])));
    for (const std::string& other : {nights[0], nights[2]}) {
        ASSERT_THAT(successor.tandem({"backup", "--erasures-only", "--to", other}), prints());
        expect_to_stay_erased(other);
    }
}

TEST_F(ErasureAndBackups, ARestoreKeepsTheOwnerOfAProducerThatBeganAfterTheBackup) {
    const auto send = [](TestCluster& to, const std::string& token, const char* seq) {
        const auto made =
            to.client().ask({"POST", "/v1/tokens", fmt::format(R"({{"name":"{}","role":"send"}})", token)});
        const std::string bearer = fmt::format("Bearer {}", made.at("token").as_string().c_str());
        return to.client().call({"POST",
                                 "/v1/processes/customer/17/inputs/Remember",
                                 body_with("new"),
                                 {{"Authorization", bearer}, {"Tandem-Producer", "shop"}, {"Tandem-Seq", seq}}});
    };
    const std::string place = back_up("backup");
    ASSERT_EQ(send(cluster, "owner", "1").status, 200);
    ASSERT_THAT(cluster.tandem({"erase", "customer/17"}), prints());
    TestCluster restored({.module = CUSTOMERS, .boxes = 3});
    ASSERT_THAT(restored.tandem({"restore", "--from", place}), prints());
    ASSERT_THAT(restored.tandem({"release"}), prints());
    EXPECT_EQ(send(restored, "intruder", "2").status, 403);
    EXPECT_EQ(send(restored, "owner", "2").status, 200);
}

TEST_F(ErasureAndBackups, ATypeThatNoModuleHasIsNotCalledErased) {
    EXPECT_THAT(cluster.tandem({"erase", "Customer/17"}), fails_with("Customer"));
}

}  // namespace
}  // namespace tandem::support
