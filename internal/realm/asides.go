package realm

import (
	"path"
	"slices"
	"strings"
)

// AsideExtensions are those of files that are never frames, whatever numbers they have. No command's result may depend on them.
const AsideExtensions = "log out err stdout stderr txt md json jsonl xml yaml yml toml csv ini cfg html pdf " + // Logs and notes.
	"md5 sha1 sha256 mhl xmp stats done ok lock pid asstoc sh py mel " + // What jobs leave beside frames.
	"mov mp4 m4v mxf mkv avi webm wav aif aiff mp3 flac edl otio rv " + // Movies, sound and cuts.
	"nk autosave ma mb hip hipnc hiplc blend blend1 blend2 c4d max aep katana uasset umap " + // Scenes.
	"tx tex ptx rstexbin mtlx cube cdl ocio zip tar tgz" // Textures, colour and archives.

var asides = strings.Fields(AsideExtensions)

// EndsAsAside reports whether a name ends with one of the AsideExtensions.
func EndsAsAside(name []byte) bool {
	return slices.Contains(asides, strings.ToLower(strings.TrimPrefix(path.Ext(string(name)), ".")))
}
