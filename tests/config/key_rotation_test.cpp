#include "io/config/key_rotation.hpp"

#include <gmock/gmock.h>

#include "support/temp_folder.hpp"

namespace tandem {
namespace {

class KeyRotation : public testing::Test {
protected:
    KeyRotation() { folder.init({.boxes = loopback_boxes(3, 7400)}); }

    static bool all_trust(const std::vector<BoxConfig>& trusting, const std::vector<BoxConfig>& trusted) {
        return std::ranges::all_of(trusting, [&](const BoxConfig& one) {
            return std::ranges::all_of(
                trusted, [&](const BoxConfig& other) { return is_signed_by(other.keys.certificate, one.keys.ca); });
        });
    }

    support::TempFolder scratch;
    ClusterFolder folder{scratch.path()};
};

TEST_F(KeyRotation, BoxesOneStepApartTrustEachOtherAndInTheEndNobodyTrustsTheFirstKeys) {
    for (int rotation = 0; rotation < 2; ++rotation) {
        const std::vector<BoxConfig> first = folder.load_configs();
        for (const RotationStep step : {RotationStep::trust_new, RotationStep::use_new, RotationStep::drop_old}) {
            const std::vector<BoxConfig> before = folder.load_configs();
            ASSERT_EQ(rotate_keys(folder), step);
            EXPECT_TRUE(all_trust(before, folder.load_configs()));
            EXPECT_TRUE(all_trust(folder.load_configs(), before));
            EXPECT_NE(hash_of_keys(before[0].keys), hash_of_keys(folder.load_configs()[0].keys));
        }
        EXPECT_FALSE(is_signed_by(first[0].keys.certificate, load_cluster_file(folder.cluster_file()).ca));
    }
}

TEST_F(KeyRotation, AStepThatMissedABoxIsTakenAgain) {
    rotate_keys(folder);
    const BoxConfig missed = folder.load_configs()[2];
    rotate_keys(folder);
    const BoxConfig done = folder.load_configs()[0];
    folder.save_config(missed);

    EXPECT_EQ(rotate_keys(folder), RotationStep::use_new);
    EXPECT_EQ(folder.load_configs()[0], done);
    EXPECT_EQ(rotate_keys(folder), RotationStep::drop_old);
}

TEST_F(KeyRotation, ClientsGoOnTrustingTheAuthorityOfTheSitesOwnCertificate) {
    const Keys site = issue_keys(make_authority(), {"site", "127.0.0.1", 1}, 0);
    ClusterFile file = load_cluster_file(folder.cluster_file());
    file.ca = site.ca;
    for (const RotationStep step : {RotationStep::trust_new, RotationStep::use_new, RotationStep::drop_old}) {
        save_cluster_file(file, folder.cluster_file());
        EXPECT_EQ(rotate_keys(folder), step);
        EXPECT_TRUE(is_signed_by(site.certificate, load_cluster_file(folder.cluster_file()).ca));
    }
}

}  // namespace
}  // namespace tandem
