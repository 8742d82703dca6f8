#include "io/config/key_rotation.hpp"

#include <algorithm>

#include "io/config/text_file.hpp"

namespace tandem {
namespace {

std::filesystem::path next_authority_file(const ClusterFolder& folder) {
    return folder.path() / "authority.next";
}

Authority find_or_make_authority(const std::filesystem::path& file) {
    if (!std::filesystem::exists(file)) {
        const Authority made = make_authority();
        os::replace_file(file, made.certificate + made.private_key);
    }
    return parse_authority(read_text_file(file));
}

}  // namespace

RotationStep rotate_keys(const ClusterFolder& folder) {
    std::vector<BoxConfig> configs = folder.load_configs();
    ClusterFile cluster = load_cluster_file(folder.cluster_file());
    const std::filesystem::path next_file = next_authority_file(folder);
    const Authority next = find_or_make_authority(next_file);
    const auto trusts_next = [&](const std::string& ca) { return is_signed_by(next.certificate, ca); };
    const auto uses_next = [&](const BoxConfig& box) { return is_signed_by(box.keys.certificate, next.certificate); };
    const auto has_next = [&](const BoxConfig& box) { return trusts_next(box.keys.ca); };
    const RotationStep step = !std::ranges::all_of(configs, has_next)   ? RotationStep::trust_new
                              : std::ranges::all_of(configs, uses_next) ? RotationStep::drop_old
                                                                        : RotationStep::use_new;
    // It may also hold the authority of a `client_certificate`, which stays. It is written first, while the boxes'
    // files still show which authority is the old one.
    if (step == RotationStep::drop_old) cluster.ca = without_authorities(cluster.ca, configs.front().keys.ca);
    if (!trusts_next(cluster.ca)) cluster.ca += (cluster.ca.empty() ? "" : "\n") + next.certificate;
    save_cluster_file(cluster, folder.cluster_file());
    for (BoxConfig& box : configs) {
        const std::string ca = trusts_next(box.keys.ca) ? box.keys.ca : box.keys.ca + "\n" + next.certificate;
        if (step == RotationStep::use_new && !uses_next(box))
            box.keys = issue_keys(next, box.boxes[box.self], box.self, box.names);
        box.keys.ca = step == RotationStep::drop_old ? next.certificate : ca;
        folder.save_config(box);
    }
    if (step == RotationStep::drop_old) {
        os::replace_file(folder.authority_key(), next.private_key);
        std::filesystem::remove(next_file);
        os::sync_folder(next_file.parent_path());
    }
    return step;
}

Authority signing_authority(const ClusterFolder& folder) {
    const Keys keys = folder.load_configs().front().keys;
    if (std::filesystem::exists(next_authority_file(folder))) {
        Authority next = parse_authority(read_text_file(next_authority_file(folder)));
        if (is_signed_by(keys.certificate, next.certificate)) return next;
    }
    return parse_authority(keys.ca + "\n" + read_text_file(folder.authority_key()));
}

}  // namespace tandem
