// `tandem pod join`
#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/protocol_12.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/config/founding_mark.hpp"
#include "io/config/text_file.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/kubernetes/pod.hpp"
#include "tools/cli/kubernetes/pod_commands.hpp"
#include "tools/cli/kubernetes/restart_turn.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli::kubernetes {
namespace {

namespace json = boost::json;

// Lies in a data folder, and says whose that is. A pod's name is not enough, since a later box may have it too.
struct FolderLabel {
    std::uint64_t cluster_id = 0;
    BoxId box = 0;
    std::string id;
};

constexpr std::string_view label_file = "pod.json";

std::optional<FolderLabel> read_label(const std::filesystem::path& data) {
    if (!std::filesystem::exists(data / label_file)) return std::nullopt;
    const json::value label = rest::parse_json(read_text_file(data / label_file));
    return FolderLabel{count_at(label, "cluster"), static_cast<BoxId>(count_at(label, "box")), text_at(label, "id")};
}

void write_label(const std::filesystem::path& data, const FolderLabel& label) {
    os::create_folder(data);
    os::replace_file(data / label_file, json::serialize(json::object{
                                            {"cluster", label.cluster_id}, {"box", label.box}, {"id", label.id}}));
}

class Joining {
public:
    Joining(PodPaths paths, SessionOptions options)
        : paths_(std::move(paths)),
          options_(std::move(options)),
          config_(load_box_config(paths_.authority / "box.toml")),
          authority_(parse_authority(read_text_file(paths_.authority / "authority.pem"))),
          label_(read_label(paths_.data)) {
        const std::string pod = pod_variable("POD_NAME");
        const std::optional<std::size_t> ordinal = ordinal_of(pod);
        if (!ordinal) throw std::runtime_error(fmt::format("{} is no pod of the set {}", pod, stateful_set));
        ordinal_ = *ordinal;
        box_ = box_of_pod(ordinal_, api_.own_namespace());
        if (box_of_pod(config_.self, api_.own_namespace()).address != config_.boxes[config_.self].address)
            throw std::runtime_error("these manifests were made for another namespace; see `tandem init --namespace`");
        if (label_ && label_->cluster_id != config_.cluster_id) {
            throw std::runtime_error(fmt::format(
                "this volume holds the data of another cluster, {:016x}. Apply that cluster's manifests again, or "
                "delete the claim data-{} if its data is no longer wanted",
                label_->cluster_id, pod));
        }
    }

    void run() {
        const std::string node = pod_variable("NODE_NAME");
        // Every address, so that the pod need not wait for its own name, and `kubectl port-forward` reaches it.
        config_.listen = pod_variable("POD_IP").find(':') == std::string::npos ? "0.0.0.0" : "::";
        keep_trying([&] {
            box_.zone = api_.zone_of(node);
            BoxRegister known(api_, config_.cluster_id);
            Evidence evidence{.pod = box_.name};
            if (label_) evidence.on_volume = label_->box;
            if (const MapPtr stored = decode_map(read_journaled_map(paths_.data))) evidence.stored = boxes_in(*stored);
            known.note(evidence.stored);  // In case the register was lost.
            const std::string silence = ask_cluster(known, evidence);
            if (ordinal_ < config_.founders) known.note_founder(static_cast<BoxId>(ordinal_), box_);
            evidence.registered = known.list();
            take_number(evidence, silence);
            take_folder(known);
            RestartTurn(api_, config_.cluster_id, box_.name).give_back();
        });
        config_.present_zone = box_.zone;
        config_.keys = issue_keys(authority_, box_, config_.self, config_.names);
        config_.keys.ca = read_text_file(paths_.authority / "trusted.pem");
        if (!config_.module.empty()) config_.module = grid_module().replace_filename(config_.module.filename());
        save_box_config(config_, paths_.config);
        say("{} is box number {}.", box_.name, config_.self);
    }

private:
    // Returns why it could not. The cluster may be unable to do anything until this very box has started.
    std::string ask_cluster(BoxRegister& known, Evidence& evidence) const {
        try {
            Session session = impatient_session(options_);
            const json::value status = read_status(session, known, evidence);
            if (evidence.told.boxes.empty()) return "the cluster has not formed yet";
            if (!evidence.is_current) return "the cluster has no majority";
            if (find_box(status, box_.name)) {
                const json::value former = box_named(status, box_.name);
                if (address_of(former).zone == box_.zone || count_at(status, "protocol") >= since::moved_boxes)
                    return {};
                // A wrong zone would let too many copies fail together.
                retire(session, known, former);
                evidence.told = {};
                note_keys_gone(session, box_.name);
            }
            session.change({"POST", "/v1/boxes", json::serialize(to_json(box_))});
            std::ignore = read_status(session, known, evidence);
            return {};
        } catch (const std::runtime_error& error) {
            return error.what();
        }
    }

    static json::value read_status(Session& session, BoxRegister& known, Evidence& evidence) {
        json::value status = session.status();
        if (count_at(status, "map_version") == 0) return status;
        evidence.told = boxes_in(status);
        evidence.is_current = field(status, "in_touch") == true && field(field(status, "etcd"), "quorum") == true;
        if (evidence.is_current) {
            known.replace_with(evidence.told);
        } else {
            known.note(evidence.told);
        }
        return status;
    }

    void take_number(const Evidence& evidence, const std::string& silence) {
        if (const std::size_t known = evidence.registered.boxes.size(); known < config_.founders) {
            throw std::runtime_error(
                fmt::format("the cluster forms once its first {} pods have started, and {} has not", config_.founders,
                            box_of_pod(known, "").name));
        }
        std::optional<BoxChoice> choice = choose_box(evidence);
        if (!choice && label_ && evidence.told.boxes.empty()) {
            throw std::runtime_error(fmt::format(
                "the ConfigMap {} says that this volume's box was removed, and no running box confirms or denies "
                "that. If every pod says so after a return to older volumes, delete the ConfigMap. {}",
                register_name(config_.cluster_id), silence));
        }
        if (!choice) throw std::runtime_error(fmt::format("the cluster has yet to list {}. {}", box_.name, silence));
        config_.boxes = std::move(choice->boxes);
        config_.self = choice->box;
    }

    void take_folder(BoxRegister& known) {
        if (label_ && label_->box != config_.self) set_folder_aside(label_->box);
        if (!label_) {
            const FolderLabel label{config_.cluster_id, config_.self, make_token()};
            write_label(paths_.data, label);
            label_ = label;
        }
        known.note_first_folder(config_.self, label_->id);
        // The host's own mark went with its last pod. Without one, boxes that all lost their volumes would start empty.
        config_.folder = paths_.config.parent_path();
        if (known.first_folder(config_.self) != label_->id) FoundingMark(config_).leave();
    }

    void set_folder_aside(BoxId former) {
        const std::string first_name = fmt::format("{}.removed-{}", paths_.data.string(), former);
        std::string aside = first_name;
        for (int again = 2; std::filesystem::exists(aside); ++again) aside = fmt::format("{}-{}", first_name, again);
        std::filesystem::rename(paths_.data, aside);
        label_.reset();
        say("This volume held box number {}, which the cluster no longer has. Its files are now in {}.", former, aside);
    }

    const ApiServer api_;
    PodPaths paths_;
    SessionOptions options_;
    BoxConfig config_;
    Authority authority_;
    std::optional<FolderLabel> label_;
    std::size_t ordinal_ = 0;
    BoxAddress box_;
};

}  // namespace

void join(const PodPaths& paths, const SessionOptions& options) {
    Joining(paths, options).run();
}

}  // namespace tandem::cli::kubernetes
