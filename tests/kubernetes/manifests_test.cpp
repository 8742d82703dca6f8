#include "tools/cli/kubernetes/manifests.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/os/file.hpp"
#include "io/config/key_rotation.hpp"
#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

namespace kubernetes = cli::kubernetes;
using testing::HasSubstr;
using testing::Not;

class Manifests : public testing::Test {
protected:
    [[nodiscard]] Outcome init(std::vector<std::string> more) const {
        more.insert(more.begin(), {"init", "--dir", folder.path().string()});
        return run_tandem(more);
    }
    [[nodiscard]] std::string manifests() const { return os::read_file(kubernetes::manifests_file(folder)); }

    static std::string indented(const std::string& pem) {
        return boost::replace_all_copy(pem.substr(0, pem.size() - 1), "\n", "\n    ");
    }

    TempFolder scratch;
    ClusterFolder folder{scratch / "cluster"};
};

TEST_F(Manifests, AreWrittenPrivatelyBesideTheUsualFiles) {
    ASSERT_THAT(
        init({"--kubernetes", "--boxes", "6", "--image", "a/b@sha256:0f", "--namespace", "123", "--memory", "8GiB"}),
        prints("kubectl apply"));
    EXPECT_THAT(manifests(), AllOf(HasSubstr("replicas: 6"), HasSubstr(R"(image: "a/b@sha256:0f")"),
                                   HasSubstr(R"(namespace: "123")"), HasSubstr("memory: 16384Mi")));
    EXPECT_EQ(load_cluster_file(folder.cluster_file()).endpoints.back(), "https://tandem-5.tandem-boxes.123.svc:7400");
    using std::filesystem::perms;
    EXPECT_EQ(status(kubernetes::manifests_file(folder)).permissions(), perms::owner_read | perms::owner_write);
    EXPECT_THAT(init({"--kubernetes", "--image", "a"}), fails_with("holds a cluster already"));
}

TEST_F(Manifests, AMistakeIsNamedAndWritesNothing) {
    EXPECT_THAT(init({}), fails_with("--box is required"));
    EXPECT_THAT(init({"--kubernetes"}), fails_with("--image"));
    EXPECT_THAT(init({"--box", "b0=10.0.0.1:7400", "--namespace", "a"}), fails_with("--kubernetes"));
    EXPECT_THAT(init({"--kubernetes", "--image", "a", "--box", "b0=10.0.0.1:7400"}), fails_with("excludes"));
    EXPECT_THAT(init({"--kubernetes", "--image", "a", "--boxes", "2"}), fails_with("at least three"));
    EXPECT_THAT(init({"--kubernetes", "--image", "a\nb: c"}), fails_with("cannot name an image"));
    EXPECT_THAT(init({"--kubernetes", "--image", "a", "--namespace", "Grid"}), fails_with("cannot name a namespace"));
    EXPECT_FALSE(exists(folder.path()));
}

TEST_F(Manifests, TakeEachStepsKeysAndKeepTheOperatorsEdits) {
    ASSERT_THAT(init({"--kubernetes", "--image", "a"}), prints());
    os::replace_file(kubernetes::manifests_file(folder), boost::replace_all_copy(manifests(), "50Gi", "2Ti"));
    const Authority first = signing_authority(folder);
    std::set<std::string> trusts{hash_of_trust(folder.load_configs().front().keys)};
    for (int step = 1; step <= 3; ++step) {
        rotate_keys(folder);
        kubernetes::update_keys_in_manifests(folder);
        const Authority signer = signing_authority(folder);
        const Keys written = folder.load_configs().back().keys;
        EXPECT_EQ(signer.private_key == first.private_key, step == 1);
        EXPECT_THAT(manifests(), AllOf(HasSubstr(indented(signer.private_key)), HasSubstr("2Ti")));
        Keys of_a_pod = issue_keys(signer, kubernetes::box_of_pod(9, "default"), 9);
        of_a_pod.ca = written.ca + "\n";
        EXPECT_EQ(hash_of_trust(of_a_pod), hash_of_trust(written));
        EXPECT_TRUE(trusts.insert(hash_of_trust(written)).second);
    }
    EXPECT_THAT(manifests(), Not(HasSubstr(indented(first.private_key))));
}

TEST_F(Manifests, OnlyAPodsNameHasAnOrdinal) {
    EXPECT_EQ(kubernetes::ordinal_of("tandem-12"), 12);
    for (const char* other : {"", "b0", "tandem", "tandem-", "tandem-07", "tandem-7x", "tandem-spare-7", "7"})
        EXPECT_EQ(kubernetes::ordinal_of(other), std::nullopt) << other;
}

}  // namespace
}  // namespace tandem::support
