#!/bin/sh
# One task of a render job: render-task.sh SHOT FIRST LAST
# It renders those frames of Blender's default scene, small enough to take a second.
set -eu
blender --background --factory-startup --engine CYCLES --python-expr '
import bpy
scene = bpy.context.scene
scene.render.resolution_percentage = 10
scene.cycles.samples = 4
scene.cycles.use_denoising = False
' --render-format OPEN_EXR --render-output "$1/render/beauty.####" --frame-start "$2" --frame-end "$3" --render-anim
