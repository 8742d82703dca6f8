// Makes a cluster's keys: EC P-256, in PEM. Whatever the authority signs can join the cluster, so it signs boxes only.
#pragma once

#include <string>

#include "io/config/box_config.hpp"

namespace tandem {

struct Authority {
    std::string certificate;
    std::string private_key;
};

Authority make_authority();
// From its certificate and its key, in one text. Throws std::runtime_error.
Authority parse_authority(const std::string& pem);

// The certificate's common name is the box's name. Its alternative names are that name and the box's address.
// Its subject's serialNumber is the box's number, which unlike a name is never used again.
Keys issue_keys(const Authority& authority, const BoxAddress& box, BoxId number,
                const std::vector<std::string>& more_names = {});

// Throws std::runtime_error unless the three parts belong together and to this box.
void check_keys(const Keys& keys, const BoxAddress& box);

// `authorities` holds one certificate, or two while keys are being replaced.
bool is_signed_by(const std::string& certificate, const std::string& authorities);

// Those of `authorities` that are not among `unwanted`.
std::string without_authorities(const std::string& authorities, const std::string& unwanted);

// Changes with the certificate and with the authorities, and reveals neither.
std::string hash_of_keys(const Keys& keys);
// Changes with the authorities and with which of them signed the certificate, so it is the same on every box.
std::string hash_of_trust(const Keys& keys);

// 256 bits from the operating system, in hexadecimal.
std::string make_token();

}  // namespace tandem
