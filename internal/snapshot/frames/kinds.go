package frames

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// kind is what a file is, to judge by its extension.
type kind int

const (
	unknown kind = iota // It may be anything, so a sequence of these is never called safe.
	picture
	cache // Geometry, volumes and exported scenes.
	aside // It is never a frame, whatever numbers it has.
)

var kinds = func() map[string]kind {
	all := map[string]kind{}
	for k, extensions := range map[kind]string{
		picture: "exr sxr mxr png jpg jpeg dpx cin tif tiff tga hdr iff sgi rla pic bmp jp2 j2c",
		cache: "vdb nvdb bgeo geo bgeosc bgeogz bclip sim f3d abc usd usda usdc usdz obj fbx ply stl prt bif bob mc mcx pdc bphys bobj uni " +
			"fur xpd ass rib ifd vrscene vrmesh rs",
		aside: "log out err stdout stderr txt md json jsonl xml yaml yml toml csv ini cfg html pdf " + // Logs and notes.
			"md5 sha1 sha256 mhl xmp stats done ok lock pid asstoc sh py mel " + // What jobs leave beside frames.
			"mov mp4 m4v mxf mkv avi webm wav aif aiff mp3 flac edl otio rv " + // Movies, sound and cuts.
			"nk autosave ma mb hip hipnc hiplc blend blend1 blend2 c4d max aep katana uasset umap " + // Scenes.
			"tx tex ptx rstexbin mtlx cube cdl ocio zip tar tgz", // Textures, colour and archives.
	} {
		for extension := range strings.FieldsSeq(extensions) {
			all[extension] = k
		}
	}
	return all
}()

var (
	compressions = []string{"sc", "gz", "bz2", "lzma", "xz", "zst"}
	wholeNumber  = regexp.MustCompile(`^-?\d+$`)
	// jobOutput is the extension that Grid Engine and PBS give to a job's log, before the task's number.
	jobOutput = regexp.MustCompile(`^p?[oe]\d+$`)
)

// fileType is a name's kind, and the part of the name that tells it.
type fileType struct {
	kind      kind
	extension string // In lower case, without its dot and any compression.
	stemEnd   int    // Where the extension's dot is, or the length of the name.
	suffixAt  int    // Where the dot of a number after the extension is, or the length of the name.
}

// typeOf reads names such as a.1001.exr, a.1001.bgeo.sc and Maya's a.exr.1001.
func typeOf(name string) fileType {
	t := fileType{suffixAt: len(name)}
	stem, extension := cutExtension(name)
	if wholeNumber.MatchString(extension) {
		t.suffixAt = len(stem)
		stem, extension = cutExtension(stem)
	}
	if inner, packed := cutExtension(stem); slices.Contains(compressions, extension) && (kinds[packed] == cache || kinds[packed] == aside) {
		stem, extension = inner, packed
	}
	t.kind, t.extension, t.stemEnd = kinds[extension], extension, len(stem)
	if t.kind == unknown && jobOutput.MatchString(extension) {
		t.kind = aside
	}
	return t
}

func cutExtension(name string) (stem, extension string) {
	dot := strings.LastIndexByte(name, '.')
	if dot < 0 {
		return name, ""
	}
	return name[:dot], strings.ToLower(name[dot+1:])
}

// MayCount reports whether a verdict can depend on the state of a file with that name, as it cannot on that of a log.
func MayCount(name string) bool { return typeOf(name).kind != aside }

// IsRendered reports whether a name is that of a picture or a cache, or a temporary name for one.
func IsRendered(name string) bool { return typeOf(name).kind.isRendered() || finalName(name) != "" }

// numberedDir matches a path with a number that may be a frame's, as that of sh010 or v003 is not.
var numberedDir = regexp.MustCompile(`\d{4}|(^|[/._ -])\d+(/|$)`)

// MayBeFrame reports whether a path is that of a picture or a cache, or that of a numbered file of an unknown kind.
func MayBeFrame(file string) bool {
	dir, name := path.Split(file)
	t := typeOf(name)
	isNumbered := strings.ContainsAny(name[:t.stemEnd]+name[t.suffixAt:], "0123456789") || numberedDir.MatchString(dir)
	return IsRendered(name) || t.kind == unknown && isNumbered
}

// isRendered reports whether such a file must be finished, even if it is in no sequence.
func (k kind) isRendered() bool { return k == picture || k == cache }

// temporaryNames match the names under which programs write a file before they rename it.
// The groups together are its final name.
var temporaryNames = []*regexp.Regexp{
	regexp.MustCompile(`^\.([^_].*)\.[[:alnum:]]{6}$`),                                      // rsync
	regexp.MustCompile(`^(.+)\.[[:xdigit:]]{8}\.temp(\.\w+)$`),                              // OpenImageIO. A plain "temp" may be a temperature.
	regexp.MustCompile(`(?i)^\.?(.+\d)[._](?:tmp\w*|part|partial|checkpoint)(\.[a-z]\w+)$`), // Houdini's husk, and scripts
}

// finalName returns the name of the picture or cache for which a temporary file stands, or "".
func finalName(name string) string {
	for _, pattern := range temporaryNames {
		if parts := pattern.FindStringSubmatch(name); parts != nil && typeOf(strings.Join(parts[1:], "")).kind.isRendered() {
			return strings.Join(parts[1:], "")
		}
	}
	if strings.HasPrefix(name, "._") { // macOS keeps a file's attributes there.
		return ""
	}
	if shown, hidden := strings.CutPrefix(name, "."); hidden {
		if final := withoutAddition(shown); final != "" || !typeOf(shown).kind.isRendered() {
			return final
		}
		return shown
	}
	return withoutAddition(name)
}

// withoutAddition returns a.1001.exr for a.1001.exr.tmp, a.1001.exr~ or a.1001.exr.4711, and "" for an ordinary name.
func withoutAddition(name string) string {
	t := typeOf(name)
	if _, last := cutExtension(name[:t.stemEnd]); t.kind.isRendered() && t.suffixAt < len(name) && len(last) >= usualDigits && wholeNumber.MatchString(last) {
		return name[:t.suffixAt]
	}
	for t.kind == unknown {
		end := strings.LastIndexAny(name, "._-~@")
		if end < 0 {
			break
		}
		name = name[:end]
		if t = typeOf(name); t.kind.isRendered() && strings.ContainsAny(name, "0123456789") {
			return name
		}
	}
	return ""
}
